import itertools
from collections.abc import Iterator

import pytest
from processes import Cluster, Gateway, start_cluster, start_gateway

import rowshard

_table_numbers = itertools.count()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), port=17400) as started:
        yield started


@pytest.fixture(scope="session")
def gateway(cluster: Cluster) -> Iterator[Gateway]:
    with start_gateway(cluster) as started:
        yield started


@pytest.fixture
def table(cluster: Cluster) -> str:
    name = f"table{next(_table_numbers)}"
    cluster.run_command("table", "create", name, "--split=3", "--split=6")
    return name


@pytest.fixture
def client(gateway: Gateway) -> Iterator[rowshard.Client]:
    with rowshard.Client(gateway.address) as connected:
        yield connected
