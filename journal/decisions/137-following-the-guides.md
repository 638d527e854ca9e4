# Following the guides without the source

A model that had read only README.md and docs/ ran each guide with the binary of 1f20142: the application guides on the practice cluster, and the others on five
local nodes with TLS that release 0.1.0 had created. A site's loss was two SIGKILLs, and a reboot was the removal of a sync marker.

The index, the report, the hold, the upgrade, the keys, the loss of a site, `rejoin` and a replacement printed what the guides say. So did a read by time, online and offline.

| Step | What happened | Change |
|---|---|---|
| `pip install ./python` without a package index | It failed to get setuptools, so the scanner guide stopped at its first import. `TestGuidesPrintTheDocumentedOutput` runs the rest | python.md says to copy the package |
| "Who held this container at 09:30?" | The README led nowhere; the answer was split over two reference pages | A guide, which that test runs |
| `get --as-of` before a key's first write | "The key does not exist", although it does | The message names the transaction |
| `status` after moving the first admin's token offline | "unreachable", "No leader" and "0 of 5 nodes respond", for a healthy cluster | It says that the credential is refused and the state unknown |
| The keys guide on the practice cluster | It deleted the only signing key, and the node did not start again. The one sentence against that read as "stop the node first" | The guide says to skip the step, and why |
| The sites guide after the keys guide; step 1 of the upgrade | The commands lacked credentials | Both pages say so |
| A write by the guide's new admin | `permission_denied` | The guide says that `admin` includes neither `read` nor `write` |
| `principal rotate --output-dir` with the scanner's directory | `mkdir: file exists` | The error and the guide ask for a new directory |
| `backup` to a new directory | A clear error, but the page did not mention the rule | It does |

`--ca-key` alone is refused although the cluster directory has `ca.crt`. That stays: after a change of CA, a default would pair the key with the wrong certificate.
