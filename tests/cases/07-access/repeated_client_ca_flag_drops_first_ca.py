"""Input: "init --client-ca FIRST --client-ca SECOND". The commands that renew, add, replace, restore and recover nodes have the same flag.
Expected: client-ca.crt holds both CAs, or the command exits with status 2, as for a repeated --ca-file or --pin-cert.
Actual: it exits with status 0, and client-ca.crt holds only the second CA.
CASE_CONTROL=1 passes both CAs in one file."""
import os

from harness import Certificate, create_directory, format_result, reserve_port, run_case, run_command


def check_behavior():
    first_authority, second_authority, directory = Certificate("first CA"), Certificate("second CA"), create_directory("nodes") / "cluster"
    flags = ["--client-ca", first_authority.path, "--client-ca", second_authority.path]
    if os.environ.get("CASE_CONTROL"):
        second_authority.append_to_file(first_authority.path)
        flags = flags[:2]
    result = run_command("init", "--output-dir", directory, "--name=test", f"--member=1,127.0.0.1:{reserve_port()},127.0.0.1:{reserve_port()}", *flags, check=False)
    if result.returncode != 0:
        return result.returncode == 2, format_result(result)
    authority_count = (directory / "node-1/client-ca.crt").read_text().count("BEGIN CERTIFICATE")
    return authority_count == 2, f"exit status 0, and client-ca.crt holds {authority_count} of 2 CAs"


run_case(check_behavior, "no CA is dropped without an error")
