# An ordinary role's late commit took a published name

**Found by** an independent test of access control (by a model).

**Symptom.** A role created `sales` in an open transaction, and committed after a superuser had created and published that table. All later sales went to the role's table. A function of a filter stopped all stores in the same way.

**Cause.** Only the statement checked the publications, when the name was still free. The later of two concurrent creations has the name, and a publication followed the name.

**Fix.** The commit repeats the checks against the committed catalog, for a table only if other DDL has concerned its name since the statement.
A node that is cut off cannot know the publication, so an entry also stays with a table that has lost its name to one of another ordinary role.

Failing every commit that displaces another role's relation was rejected, because the manual promises that concurrent creations succeed.

**Limit.** A cut-off node's function still takes the name of a filter's function. The hash in the filter then stops the stores with an error, so they neither read nor write other rows.
A cut-off node's table is still published if the published one was created and then renamed or dropped during the same network partition.

**Tests.** `stores/test_published_name_takeover.py`, whose expected failure is the cut-off node's function.
