"""import accepts a row whose min exceeds its max, so the file is executed in part, and the corrected file executes those rows again.

Input: a JSON Lines file of 1,500 rows that each add 1 to a counter. Row 10 has "min": 5000 and "max": 0, which every node refuses as malformed.
The operator imports it, corrects row 10 and imports it again.
Expected: docs/reference/import.md: "a file with a mistake changes nothing", so the counter is 0 and then 1500.
Actual: the first run executes 999 rows, and says that 9 are finished and that the same command continues, which it never does. The
corrected file is a new import, so the counter ends at 2499.
CASE_CONTROL=1 gives row 10 another mistake, which import checks: a key that is written twice."""
import json
import os

import harness


def check_behavior():
    cluster = harness.start_cluster(1)
    rows = [{"writes": [{"key": "counter", "add": 1}]} for _ in range(1500)]
    mistaken_writes = rows[9]["writes"] * 2 if os.environ.get("CASE_CONTROL") else [{"key": "counter", "add": 1, "min": 5000, "max": 0}]

    def import_rows(file_rows):
        return cluster.run_client("import", "-", input_text="".join(json.dumps(row) + "\n" for row in file_rows), check=False)

    first_run = import_rows([*rows[:9], {"writes": mistaken_writes}, *rows[10:]])
    first_counter = cluster.get_value("counter")
    second_run = import_rows(rows)
    harness.require_setup(second_run.returncode == 0, "the corrected file is imported", harness.format_result(second_run))
    counter = cluster.get_value("counter")
    return (first_counter is None and counter == "1500",
            f"the counter is {first_counter} after the malformed file and {counter} after the corrected one; the first run has {harness.format_result(first_run)}")


harness.run_case(check_behavior, "a file with a malformed row changes nothing")
