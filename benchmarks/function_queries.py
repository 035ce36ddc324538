"""One query for each function, operator, cast and aggregate that DuckDB shares with rumordb.

Each reduces an expression over all sales to one value. The operands are computed from two columns
where a stored column would let an engine evaluate the function once for each distinct value.
"""

import re

OPERANDS = {
    "INTEGER_VALUE": "(s.store_id * 16 + s.quantity)",
    "NUMERIC_VALUE": "(s.store_id * s.quantity + s.discount)",
    "FLOAT_VALUE": "((s.store_id * s.quantity + s.discount)::float8 / 65536)",
    "TEXT_VALUE": "i.brand",
    "TIME_VALUE": "s.sold_at",
}

# The expressions of each query template, separated by semicolons. Braces list alternatives.
EXPRESSIONS = {
    "sum(@)": """
        INTEGER_VALUE {+,-,*,/,%,&,|} s.quantity; NUMERIC_VALUE {+,-,*,/,%} (s.discount + 1);
        FLOAT_VALUE {+,-,*,/,^} s.quantity; NUMERIC_VALUE / 1.24 {+,*,/} s.quantity;
        {abs,ceil,floor,round,sign,trunc,sqrt,ln,log10}(NUMERIC_VALUE);
        {round,trunc}(NUMERIC_VALUE, 1); round(NUMERIC_VALUE / 1.24, 2); -NUMERIC_VALUE;
        power(NUMERIC_VALUE, 2); exp(s.discount * s.quantity); {gcd,lcm,mod}(INTEGER_VALUE, 360);
        {abs,ceil,floor,round,sign,trunc,cbrt,exp,ln,log10,sqrt,degrees,radians}(FLOAT_VALUE);
        {acos,asin,atan,cos,cosh,cot,sin,sinh,tan,tanh}(FLOAT_VALUE); atan2(FLOAT_VALUE, 2);
        INTEGER_VALUE::{bigint,decimal,float8}; NUMERIC_VALUE::{int,float8};
        (NUMERIC_VALUE / 1.24)::float8; (FLOAT_VALUE * 65536)::numeric(12, 2); FLOAT_VALUE::int;
        INTEGER_VALUE::text::int; {coalesce,greatest,least,nullif}(s.customer_id % 9, s.quantity);
        CASE WHEN s.quantity > 2 THEN s.discount ELSE s.store_id END;
        CASE s.quantity WHEN 1 THEN s.store_id WHEN 2 THEN 0 END;
        {ascii,bit_length,length}(TEXT_VALUE); strpos(TEXT_VALUE, '7');
        extract({year,isoyear,quarter,month,week,day,doy,dow,hour,minute,epoch} FROM TIME_VALUE);
        date_part('{month,second}', TIME_VALUE); TIME_VALUE::date - DATE '2026-01-01';
        extract(day FROM age(TIME_VALUE, TIMESTAMP '2020-01-01'));
        extract(epoch FROM TIME_VALUE - TIMESTAMP '2026-01-01')
    """,
    "count(*) FILTER (WHERE @)": """
        {INTEGER_VALUE,NUMERIC_VALUE,FLOAT_VALUE * 1000} {=,<,IS DISTINCT FROM} s.quantity;
        INTEGER_VALUE BETWEEN 100 AND 900; INTEGER_VALUE IN (17, 33, 49, 65, 81, 97);
        TEXT_VALUE {<,=,LIKE,ILIKE} 'brand-0%1'; TEXT_VALUE ~ '^b.*[1-3]$';
        starts_with(TEXT_VALUE, 'brand-01'); isfinite(TIME_VALUE)
    """,
    "max(@)": """
        {lower,upper,md5,reverse,trim}(TEXT_VALUE); {left,right,repeat,substr}(TEXT_VALUE, 3);
        {btrim,ltrim,rtrim,concat}(TEXT_VALUE, 'b0'); {lpad,rpad}(TEXT_VALUE, 15, '*');
        {replace,translate,regexp_replace}(TEXT_VALUE, '0', 'x'); split_part(TEXT_VALUE, '-', 2);
        concat_ws('-', i.category, s.quantity); i.category || s.quantity; chr(64 + s.quantity);
        length({INTEGER_VALUE,NUMERIC_VALUE,TIME_VALUE,s.sale_id}::text);
        date_trunc('{minute,hour,day,week,month,quarter,year}', TIME_VALUE);
        TIME_VALUE::{date,time}; TIME_VALUE + INTERVAL '1 {hour,day,month}';
        TIME_VALUE::date + s.quantity; TIME_VALUE + s.quantity * INTERVAL '1 day';
        (TIME_VALUE{,::timestamptz} AT TIME ZONE 'Europe/Helsinki')::timestamp;
        to_char(TIME_VALUE, '{YYYY-MM-DD,IYYY-IW,HH24:MI}'); to_timestamp(INTEGER_VALUE)::date;
        make_date(2000 + s.quantity, 1 + s.store_id % 12, 1)
    """,
    "@": """
        {sum,avg,min,max,count,stddev,var_pop}({INTEGER_VALUE,NUMERIC_VALUE,FLOAT_VALUE});
        {min,max,count}({TEXT_VALUE,TIME_VALUE}); {avg,max}(NUMERIC_VALUE / 1.24);
        {bit_and,bit_or,bit_xor}(INTEGER_VALUE); {bool_and,bool_or}(s.quantity < s.store_id);
        {corr,covar_pop,regr_slope,regr_count}(FLOAT_VALUE, s.quantity);
        count(DISTINCT {INTEGER_VALUE,TEXT_VALUE})
    """,
}


def list_function_queries() -> dict[str, str]:
    """Return each query under its aggregate call."""
    queries = {}
    for template, expressions in EXPRESSIONS.items():
        for expression in expressions.split(";"):
            for name in expand_alternatives(template.replace("@", expression.strip())):
                call = re.sub(r"[A-Z]+_VALUE", lambda match: OPERANDS[match[0]], name)
                join = " JOIN items i ON i.item_id = s.item_id" if "i." in call else ""
                queries[name] = f"SELECT {call} FROM sales s{join}"
    return queries


def expand_alternatives(text: str) -> list[str]:
    """Return `text` with each combination of the comma-separated alternatives in its braces."""
    match = re.search(r"\{(.*?)\}", text)
    if not match:
        return [text]
    variants = (text.replace(match[0], option, 1) for option in match[1].split(","))
    return [expanded for variant in variants for expanded in expand_alternatives(variant)]
