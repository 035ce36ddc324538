# Idle HTTP connections made a node refuse writes

## Symptom

Found by an independent, model-run test of access control and overload. With 1,100 idle sockets to the monitoring port and a limit
of 1,024 open files, commits failed with `58030`.

## Cause

The port accepted any number of connections, and kept them for ever.

## Fix

It keeps 64. A new one replaces the oldest, because a queue would let idle sockets lock out readiness probes. A connection without
a request is closed after 75 s.

## Cost

A request can be cut off if 64 newer connections arrive while it is served.

## Tests

`test_idle_http_connections_do_not_fail_writes`.
