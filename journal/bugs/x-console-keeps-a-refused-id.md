# The console repeated a refused action under the same id

**How it showed.** A model tester of the clients found it by reading. A repeat that would undo a later order gets 409, and the console keeps an unconfirmed action's `request_id` while its comment stays the same. So each further try got 409 too.

**Fix.** After a 409, the next try has a new id. After any other failure it keeps the old one, so the log still has it once.

**Cost.** None.

**Test.** `TestConsoleTakesANewRequestIDOnlyAfterAConflict`.
