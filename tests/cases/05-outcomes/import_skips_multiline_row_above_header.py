"""Input: a sorted CSV file with the columns container, address and owner, whose addresses have two lines. Sorting has moved the header below two of its four rows.
Expected: an error for the row above the header, and no write; or all four rows.
Actual: each line of those rows has fewer cells than the header, and is taken for a title. The import stores two rows and exits with status 0.
With CASE_CONTROL=1 each address has one line."""
import csv
import io
import os

from harness import run_case, start_cluster

KEYS = ["APZU4812090", "BMOU2210457", "MSCU1234566", "TGHU7654320"]


def check_import():
    cluster, content = start_cluster(1), io.StringIO()
    address = ("Wilhelminakade 909" + (" " if os.environ.get("CASE_CONTROL") else "\n") + "3072 AP Rotterdam")
    csv.writer(content).writerows(sorted([["Container", "Address", "Owner"], *([key, address, "carrier"] for key in KEYS)]))
    result = cluster.run_client("import", "-", "--key-column", "container", "--row-as-json", input_text=content.getvalue(), check=False)
    stored_count = sum(cluster.get_value(key) is not None for key in KEYS)
    return stored_count == (len(KEYS) if result.returncode == 0 else 0), f"exit status {result.returncode}, {stored_count} of {len(KEYS)} keys stored, output {result.stdout + result.stderr!r}"


run_case(check_import, "the import fails without a write, or stores every row")
