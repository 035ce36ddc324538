# pg_dump dropped the column list of a view

## Symptom

Found by an independent, model-run test of client drivers. `CREATE VIEW prices (id, price, net_price) AS SELECT id, price * 2,
price FROM orders` was restored without `net_price`, and with its values in `price`.

## Cause

`pg_get_viewdef` returned the stored query, which lacked the names of the list.

## Fix

A new view with other names stores its query inside one that renames the columns. For a stored view, the names are compared with
its select list when it is shown. A wildcard over one table has the names that the view has recorded. With any other wildcard the columns are
always renamed, because binding each view for every query of the catalog would slow down all tools. The first version missed a list that only permuted the names of `*`.

## Cost

The definition of such a view is shown with a subquery.

## Tests

`test_dumped_view_keeps_its_column_names`, `test_definition_of_an_earlier_view_has_its_permuted_column_list`.
