# The audit log held a password that was given as a name

**Found by:** an independent test of access (by a model).

**Symptom.** After `CREATE USER analyst PASSWORD "secret"`, or the same without quotes, `changes.jsonl` had the password.

**Cause.** The parser accepts a name there, and the redaction kept all names.

**Fix.** In a statement about a role, the word after `PASSWORD` is redacted. The redaction works on tokens because a denied statement is cut off and cannot be parsed.
Refusing the form, as PostgreSQL does, would have broken scripts for no further gain.

**Tests.** `test_audit_log_has_no_password` in `catalog/test_audit_events.py`, and `redaction_removes_each_form_of_literal`.
