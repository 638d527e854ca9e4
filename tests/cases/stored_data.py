"""Clusters and backups that earlier releases wrote; tests/testdata/scenarios/README.md describes each."""
import json
import pathlib
import re
import zipfile
from typing import Any

import harness

SCENARIO_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "testdata/scenarios"


class StoredCluster(harness.Cluster):
    """The files of one scenario, with new ports. The constructor starts no node."""

    def __init__(self, name: str) -> None:
        self.stored_directory: pathlib.Path = harness.create_directory("stored")
        with zipfile.ZipFile(SCENARIO_DIRECTORY / f"{name}.zip") as archive:
            archive.extractall(self.stored_directory)
        for path in self.stored_directory.rglob("*"):
            path.chmod(0o700)
        self.answers: dict[str, Any] = json.loads((self.stored_directory / "answers.json").read_text())
        self.backup_directory = self.stored_directory / "backup"
        stored_config = self.stored_directory / "config"
        super().__init__(len(list(stored_config.glob("node-*"))), "--insecure")
        self.config_directory = stored_config
        for node_id in self.node_ids:
            self.replace_addresses(self.get_node_directory(node_id) / "config.toml")
            if (data_directory := self.stored_directory / f"node-{node_id}").exists():
                data_directory.rename(self.get_data_directory(node_id))

    def replace_addresses(self, config_path: pathlib.Path) -> None:
        content = config_path.read_text()
        for kind, ports in ("peer", self.peer_ports), ("client", self.client_ports):
            new_ports = iter(ports.values())
            content = re.sub(rf'(?m)^({kind}_address = "127\.0\.0\.1:)\d+', lambda match: f"{match[1]}{next(new_ports)}", content)
        config_path.write_text(content)

    def migrate_and_start(self) -> None:
        """Returns once every node has left cluster version 1."""
        for node_id in self.node_ids:
            harness.run_command("upgrade", "migrate", "--config", self.get_node_directory(node_id) / "config.toml", "--data-dir", self.get_data_directory(node_id))
        self.start_all_nodes()
        is_upgraded = harness.wait_until(lambda: all(self.get_status(node_id).get("cluster_version", 0) > 1 for node_id in self.node_ids), 15)
        harness.require_setup(is_upgraded, "cluster version 2 within 15 s", self.get_status())
