"""What the committed samples contain. `write_samples.py` stores these values."""

from pathlib import Path

from splitserve.bench import history
from splitserve.cluster.settings import ClusterSettings
from splitserve.cluster.topology import LocalTopology, Node, Port
from splitserve.protocol.worker.connection import Hello
from splitserve.protocol.worker.device import Data
from splitserve.rpc.frame import Envelope, FrameKind
from splitserve.tensor.device import KvLayout
from tests.worker.core_harness import create_chain
from tests.worker.stored_blocks import create_blocks

SAMPLE_DIRECTORY = Path(__file__).with_name("samples")

KV_LAYOUT = KvLayout(block_count=4, block_size=16, layer_count=2, head_count=1, head_size=8)
KV_BLOCKS = create_blocks(create_chain([0, 2, 3]), KV_LAYOUT)
BLOB = b"A blob in the first format of the weight cache.\n"

DIGEST_KEY = ("file", b"/models/model.safetensors", (1, 2, 3, 4))
DIGEST = "0123456789abcdef" * 4

ENVELOPES = [
    Envelope(epoch=7, incarnation=42, request_id=1, message=Hello("cluster", term=5)),
    Envelope(7, 2**63 - 1, 2, Data(b"data", replied_at=1.5), FrameKind.REPLY),
    Envelope(2**32 - 1, 42, 3, "refused", FrameKind.ERROR),
]

TOPOLOGY = LocalTopology(
    ClusterSettings(
        profile="demo",
        model="synthetic:demo",
        shards=1,
        replicas=0,
        groups=1,
        spares=0,
        port=8080,
        worker_memory=2**26,
        threads=2,
        ctx_size=512,
        api_key=["first-key", "second-key"],
        admin_key="admin-key",
        retention=60.0,
        eviction_timeout=5.0,
        replication="mirror",
        fixed_deadline=30.0,
        link_delay=(1.0, 2.0),
        worker_count=1,
        step_time="3.6,0.004,0.002",
        link_bits_per_second=10**9,
        pipeline_depth=3,
    ),
    [
        Node("worker-0", "worker", (Port(10_000, 10_001),)),
        Node("coordinator-0", "coordinator", (Port(10_002, 10_003),)),
        Node("gateway-0", "gateway", (Port(8080, 8080),)),
        Node("log-0", "log", (Port(10_004, 10_005), Port(10_006, 10_007))),
    ],
    has_served=True,
)
CLUSTER_DIRECTORY = Path("/srv/cluster")
LAUNCHER_PID = 100
NODE_PIDS = {"worker-0": 101, "coordinator-0": 102, "gateway-0": 103, "log-0": 104}

HISTORY = history.History(
    history.RunStart("synthetic:tiny", "short", 3, 16, False, (0, 8), unix_time_s=1.7e9),
    history.RunEnd(load_start_s=0.5, load_end_s=9.0, max_driver_lag_s=0.01),
    turns=[
        history.Turn(
            client_index=4,
            request=history.TurnRequest("follow-up", 6, [10, 11], 2, temperature=0.7, seed=9),
            start_s=0.75,
            end_s=2.0,
            session_id="sess-1",
            outcome="completed",
            events=[history.Event(1.25, "paused", 1, reported_position=1, detail="no quorum")],
            # Token 20 at 1 s and token 21 at 1.5 s.
            token_data=bytearray.fromhex("14000000 10270000 15000000 983a0000"),
            key_index=1,
        )
    ],
    faults=[history.Fault("cut-link", "log", ["log-0"], "log-1", False, 1.1, 1.3, 1.4, True)],
    statuses=[
        history.StatusSample(1.2, 1, "degraded", 5, 2, "coordinator-0", "log-0", {"w": "down"})
    ],
    process_samples=[history.ProcessSample(1.0, "log-0", "log", 104, 2**25, cpu_s=0.25)],
    counter_samples=[history.CounterSample(1.0, {"steps": 12.0})],
)
