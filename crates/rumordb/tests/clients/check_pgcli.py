"""pgcli: statements, backslash commands, and the completion of tables and columns."""

import logging

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document
from samples import SCHEMA

logging.disable()
executor = PGExecute(database="rumordb")
statements = [SCHEMA, "SELECT absent", "INSERT INTO events VALUES ('a')", "TABLE events"]
for statement in [*statements, r"\dt", r"\dv", r"\d events", r"\df", r"\dT"]:
    for _, rows, headers, _, _, is_successful, _ in executor.run(statement, PGSpecial(), str):
        print(headers, list(rows or []), is_successful)

# The interactive program runs these functions on a thread at its start and after DDL.
completer = PGCompleter(smart_completion=True)
for refresh_metadata in CompletionRefresher.refreshers.values():
    refresh_metadata(completer, executor)
for text in ["SELECT * FROM public.sampl", "SELECT * FROM samples s WHERE s.time", 'TRUNCATE "Ord']:
    completions = sorted(item.text for item in completer.get_completions(Document(text), None))
    assert completions, text
    print(completions)
