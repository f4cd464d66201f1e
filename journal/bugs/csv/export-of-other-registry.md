# `governance export` wrote the group key of another registry

**Finder.** A model that tested the operator's commands on real processes.

**Symptom.** With a trial registry's node on the configured ports, `export` and `list` succeeded. So did `status`, if that node ran `d8fc6ec`.

**Cause.** The governance commands compared only a configured group key, which a founder lacks. The diagnostics of `d8fc6ec` name no registry.

**Fix.** Both compare the registry id in `/v1/governance` with that of the configured genesis. `status` still accepts an earlier release whose API does not answer.

**Test.** `refuse_export_of_another_registry_without_a_configured_group_key` and `refuse_status_of_another_registry_whose_diagnostics_name_none`.
