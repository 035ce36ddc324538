# A store that stalls during a reload blocks each change of the layout

**Found by:** an independent test of stores (by a model).

**Symptom.** A new node stayed at "switching" until a paused store resumed.

**Cause.** The connection kept the reload's query open between pages, with its layout and its cut.

**Fix.** A task owns the query. It ends 10 s after the layout has been replaced, or after 120 s without a request, and the store starts again. A timeout alone would have let a slow link block the change for the whole reload.

**Cost.** A change of the layout restarts the reloads that last longer than 10 s.

**Test.** `test_paused_reload_blocks_no_layout_change` in `stores/test_publication_feeds.py`.
