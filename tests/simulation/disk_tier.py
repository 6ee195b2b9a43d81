"""Small pools whose workers run the production disk tier, on real files and in virtual time."""

import shutil
from concurrent.futures import Executor, Future

from splitserve.placement.planner import plan_layouts
from splitserve.placement.resources import WorkerSpec
from splitserve.protocol.worker.layers import Residency
from splitserve.protocol.worker.reports import Report
from splitserve.protocol.worker.unions import TierCommand
from splitserve.worker.disk.monitor import DiskMonitor
from splitserve.worker.tier.service import DiskTier, TierPool
from splitserve.worker.tier.store import TIER_DIRECTORY, ChainStore
from tests.helpers import flip_bit
from tests.simulation.event_loop import ProcessEventLoop
from tests.simulation.ring import RingWorker, RingWorld
from tests.simulation.small_pool import SmallPoolMixin, SmallPoolWorld
from tests.simulation.worker import SimulatedWorker

DISK_JOB_S = 0.01


class WorkerEventLoop(ProcessEventLoop):
    def create_task(self, coroutine, **options):
        task = super().create_task(coroutine, **options)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def call_soon_threadsafe(self, callback, *arguments):
        return self.call_soon(callback, *arguments)

    def is_closed(self):
        return not self._process.is_alive


class DiskThread(Executor):
    def __init__(self, process):
        self.busy_until = 0.0
        self._process = process

    def submit(self, function, *arguments):
        def run_job():
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function(*arguments))
                except OSError as error:
                    future.set_exception(error)

        future, now = Future(), self._process.engine.now
        self.busy_until = max(self.busy_until, now) + DISK_JOB_S
        self._process.call_later(self.busy_until - now, run_job)
        return future


class TierWorkerMixin:
    def __init__(self, world, worker_id):
        super().__init__(world, worker_id)
        directory = world.directory / self.name
        directory.mkdir(parents=True, exist_ok=True)
        self.tier_directory = directory / TIER_DIRECTORY
        self.disk_thread = DiskThread(self)
        store = ChainStore(directory, world.tier_size, DiskMonitor())
        self._tier = DiskTier(store, self.disk_thread)
        self._loop = WorkerEventLoop(self)

    def list_tier_files(self):
        return sorted(self.tier_directory.glob("*/*"))

    def assign_slot(self, slot):
        super().assign_slot(slot)
        if slot is None:
            self._tier.delete_files()

    def apply_provisioning(self, effect):
        super().apply_provisioning(effect)
        if effect.slot is None:
            self._tier.delete_files()

    def attach_pool(self, handle):
        async def read_block(layers, block, token_count):
            pages = {i: page for i in layers if (page := cache.read_page(i, block))}
            return {i: page.data for i, page in pages.items() if page.token_count >= token_count}

        def is_disk_busy():
            layers = self.core.layers
            return Residency.LOADING in [layers.residency[i] for i in layers.assignment.served]

        self._tier.detach_pool()
        super().attach_pool(handle)
        cache = self.core.replica.cache
        self._tier.attach_pool(TierPool(cache, self.core.layers, read_block, is_disk_busy))

    def dispatch_event(self, event):
        super().dispatch_event(event)
        if isinstance(event, TierCommand):
            self._loop.call_soon(self._tier.start_command, event, self.send_to_coordinator)

    def send_to_coordinator(self, message):
        if isinstance(message, Report):
            message.has_disk_tier = True
        super().send_to_coordinator(message)


class TierWorker(TierWorkerMixin, SimulatedWorker):
    pass


class TierRingWorker(TierWorkerMixin, RingWorker):
    pass


class TierWorldMixin:
    def __init__(self, directory, *arguments, tier_size=2**20, **options):
        self.directory, self.tier_size = directory, tier_size
        super().__init__(*arguments, **options)

    def start_coordinators(self):
        self.resize_pool()
        for worker in self.workers:
            worker.is_alive = False
        self.workers = [self.worker_type(self, worker.worker_id) for worker in self.workers]
        super().start_coordinators()

    def repeat_disk_faults(self):
        if self.is_stopping:
            return
        worker = self.rng.choice(self.workers)
        if paths := worker.list_tier_files():
            path = self.rng.choice(paths)
            match self.rng.choice(["flip", "misplace", "truncate", "wipe", "hang"]):
                case "flip":
                    path.write_bytes(flip_bit(path.read_bytes().ljust(16), 100))
                case "misplace":
                    path.write_bytes(self.rng.choice(paths).read_bytes())
                case "truncate":
                    path.write_bytes(path.read_bytes()[:-3])
                case "wipe":
                    shutil.rmtree(worker.tier_directory)
                case "hang":
                    worker.disk_thread.busy_until += self.rng.choice([1, 10])
        self.engine.call_later(1.5, self.repeat_disk_faults)

    def check_recovery(self):
        super().check_recovery()
        self.wait_until(
            lambda: not any(worker.list_tier_files() for worker in self.workers),
            "KV on disk outlived its sessions",
        )


class TierWorld(TierWorldMixin, SmallPoolWorld):
    worker_type = TierWorker


class TierRingWorld(TierWorldMixin, SmallPoolMixin, RingWorld):
    worker_type = TierRingWorker

    def start_coordinators(self):
        scale = self.placement.blocks_per_session / self.placement.block_count
        self.memory_limits = [round(limit * scale) for limit in self.memory_limits]
        self.resize_pool()
        limits = self.memory_limits[: self.placement.topology.slot_count]
        self.layouts = plan_layouts(self.placement, [WorkerSpec(limit, "") for limit in limits])
        super().start_coordinators()
