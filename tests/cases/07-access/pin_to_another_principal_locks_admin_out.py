"""Input: the only admin authenticates by its common name. It runs "principal add viewer --grant read --pin-cert FILE" with its own certificate.
Expected: the command refuses the change, since "the commands keep an admin from locking itself out" (docs/operations/security.md).
Actual: it exits with status 0. The pin takes precedence over the common name, so the admin's only credential now belongs to "viewer".
CASE_CONTROL=1 pins another certificate."""
import os
import shutil

from harness import CLIENT_AUTH, Certificate, create_directory, format_result, run_case, run_command, start_cluster


def check_behavior():
    authority, directory = Certificate("ca"), create_directory("operator")
    cluster, certificate = start_cluster(1, *authority.get_ca_flags()), Certificate("operator", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    flags = ["--credentials", directory, *cluster.get_endpoint_flags(1)]
    cluster.run_client("principal", "rotate", "admin", "--common-name=operator", "--keep-current")
    run_command("principal", "update", "admin", "--drop-old-credentials", *flags)
    pinned = Certificate("viewer", authority, [CLIENT_AUTH]) if os.environ.get("CASE_CONTROL") == "1" else certificate
    result = run_command("principal", "add", "viewer", "--grant=read", "--pin-cert", pinned.path, *flags, check=False)
    listing = run_command("principal", "list", *flags, check=False)
    return listing.returncode == 0, f"principal add: {format_result(result)}; principal list: {format_result(listing)}"


run_case(check_behavior, "the admin keeps its access")
