SET TimeZone = 'UTC';
SET integer_division = true;
CREATE MACRO to_char(value, template) AS strftime(value, template
    .replace('IYYY', '%G').replace('IW', '%V').replace('YYYY', '%Y').replace('MM', '%m')
    .replace('DD', '%d').replace('HH24', '%H').replace('MI', '%M').replace('Mon', '%b')
    .replace('Dy', '%a').replace('"', ''));
CREATE MACRO btrim(value, characters) AS trim(value, characters);
