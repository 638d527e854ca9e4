"""Input: an outbox that was never copied sends one entry after another while its credential passes between principals, up to 40 times.
Expected: the outbox continues, or stops with unauthenticated or principal_changed. outbox_copied means that another copy of the directory exists.
Actual: it stops with outbox_copied for an entry that has not executed. The node claims the request ID for the former principal, and then refuses
the entry as not submitted. The outbox sends the entry as the new principal, which conflicts with that claim.

CASE_CONTROL=1 changes another terminal's principal."""
import itertools
import os
import shutil
import sys
import threading
import time

from harness import CLIENT_AUTH, Certificate, create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Transaction, load_credentials

MAX_CHANGE_COUNT = 40


def check_outbox():
    authority, directory, stopped = Certificate("ca"), create_directory("terminal"), threading.Event()
    cluster, certificate = start_cluster(3, *authority.get_ca_flags()), Certificate("gates", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    (directory / "endpoints").write_text(f"https://127.0.0.1:{cluster.client_ports[1]}\n")
    cluster.run_client("principal", "add", "gates", "--grant=read,write", "--common-name=gates")
    pinned_certificate = Certificate("other", authority, [CLIENT_AUTH]) if os.environ.get("CASE_CONTROL") == "1" else certificate

    def change_principals():
        for index in itertools.takewhile(lambda _: not stopped.is_set(), range(MAX_CHANGE_COUNT // 2)):
            cluster.run_client("principal", "add", f"gate-{index}", "--grant=read,write", "--pin-cert", pinned_certificate.path)
            time.sleep(0.2)
            cluster.run_client("principal", "revoke", f"gate-{index}")
            time.sleep(0.2)

    admin = threading.Thread(target=change_principals, daemon=True)
    with Client(load_credentials(directory)) as client, Outbox(client, create_directory("outbox")) as outbox:
        admin.start()
        while admin.is_alive():
            sequence = outbox.get_status().last_sequence
            if not outbox.get_status().pending_count:
                sequence = outbox.append_transaction(Transaction([Add(f"entry/{sequence + 1}", 1)]))
            try:
                outbox.flush_entries(lambda _: None)
            except LedgerError as error:
                if error.code == "outbox_copied":
                    stopped.set()
                    admin.join()
                    return False, f"entry/{sequence} has the value {cluster.get_value(f'entry/{sequence}')} after {error}"
                if error.code == "principal_changed":
                    outbox.abandon_entry(sequence, lambda _: None)
    require_setup(sequence > MAX_CHANGE_COUNT, "the outbox sends entries", sequence)
    return True, f"none of {sequence} entries gets outbox_copied"


run_case(check_outbox, "no entry gets outbox_copied")
