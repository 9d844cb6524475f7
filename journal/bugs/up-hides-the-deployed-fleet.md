# `up` hid the deployed fleet from the commands

Found by an independent model that tested the operator's commands. While `wakemap up` ran on a deployed fleet's folder, `keys --drop-old` exited 0, and the revoked key went on working at every real craft.

**Cause.** `up` lists its own craft in `running.json`, in place of the hosts, and the commands called only those.

**Fix.** A command calls a craft that has a host at that host, and is refused if none answers. It tells the trial too, but does not count its answers.

**Cost.** To change a trial before its fleet is deployed, give `--api`, as the refusal says.

**Test.** `test_a_trial_on_this_machine_does_not_answer_for_the_deployed_craft`, in `tests/admin/test_hosts.py`.
