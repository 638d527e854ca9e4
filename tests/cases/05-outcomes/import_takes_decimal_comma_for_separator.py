"""Input: two CSV files with semicolons and decimal commas, in which a title or too few --columns fit only the comma.
Expected: each import fails without a write, or stores exactly the intended keys.
Actual: each exits with status 0, and stores keys such as "A;1".
CASE_CONTROL=1 imports the same keys without the ambiguity."""
import os

from harness import require_setup, run_case, start_cluster

ROW_FLAGS = ("--key-column", "container", "--row-as-json")
# Each entry has the flags, the ambiguous file, the control's file, and the expected keys.
LAYOUTS = (
    (ROW_FLAGS, "Container,Hamburg\ncontainer;weight, t\nA;1,5\nB;2,5\n", "container;weight, t\nA;1,5\nB;2,5\n", ["A", "B"]),
    (("--columns", "key,value"), "a;x;1,5\nb;y;2,5\n", "a,x\nb,y\n", ["a", "b"]),
)


def check_imports():
    is_control, failures = bool(os.environ.get("CASE_CONTROL")), []
    cluster = start_cluster(1)
    for index, (flags, content, control_content, expected_keys) in enumerate(LAYOUTS):
        prefix = f"layout{index}/"
        result = cluster.run_client("import", "-", "--key-prefix", prefix, *flags, input_text=control_content if is_control else content, check=is_control)
        status, page = cluster.send_request(1, "GET", f"/v1/kv?prefix={prefix}")
        require_setup(status == 200, "a scan with status 200", page)
        stored_keys = [item["key"].removeprefix(prefix) for item in page["items"]]
        if stored_keys != (expected_keys if result.returncode == 0 else []):
            failures.append(f"file {index + 1}: exit status {result.returncode}, stored keys {stored_keys}")
    return not failures, "; ".join(failures) or "no wrong key"


run_case(check_imports, "each import fails without a write, or stores exactly the intended keys")
