# Two concurrent `init` commands both succeeded

**Finder.** A model that tested the commands.

**Symptom.** They printed different keys, and the directory kept one.

**Cause.** The command took the lock after it had created the secrets.

**Fix.** It takes the lock first.

**Test.** `create_no_secrets_while_another_init_holds_the_lock`.
