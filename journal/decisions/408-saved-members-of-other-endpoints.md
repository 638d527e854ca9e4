# 408. The saved members of other endpoints

`discovered.json` applies to one list of configured endpoints, and a program with another list replaced it.

| Option | Result |
|---|---|
| Save nothing if the program has changed the loaded endpoints | A program that always sets its own would forget a successor at each restart |
| One file for each list, named by its hash | A client of 0.3.0 would find nothing after a downgrade |
| **Move the displaced content to a file named by the hash of its list** | Chosen. With one list, the directory looks as before |

A client reads the second file only while `discovered.json` has other endpoints, so deleting that file still makes it start from the configured ones.
