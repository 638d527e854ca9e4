# An alarm stopped pruning only on the node that had it

Case: `archive_alarm_stops_one_pruner`. Found by a model tester.

**How it showed.** The other nodes pruned on, and reported a restorable version.

**Cause.** Alarms were local to a process.

**Fix.** The node stores an empty object under `damage-reports/`. Each node lists those at every inspection and before it prunes, reads the chunk itself, and raises its own alarm or deletes the report.

**Failed attempts and limits.** An idle member other than the first inspects every 15 minutes, so its alarm can come that late. It prunes nothing meanwhile.

**Test.** `archive/TestAlarmForAPrunedChunkStopsEveryPruner`. Mutation: `last-copy/prune-despite-a-report`.

**Cost.** A new prefix in the archive, and one listing for each inspection and each step of pruning.
