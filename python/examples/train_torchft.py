"""torchft's DiLoCo, LocalSGD or DDP over Braid, with each rank as a replica: in_lab.py --one-launch train_torchft.py diloco

The first rank runs torchft's lighthouse, which a real job would keep elsewhere.
"""

import argparse
import contextlib
import json
import os
from datetime import timedelta

import torch
import torch.distributed as dist
import torchft
from torchft.checkpointing.pg_transport import PGTransport
from torchft.coordination import LighthouseServer
from torchft.local_sgd import DiLoCo, LocalSGD
from transformer import Transformer, batches, digest, new_optimizer

from braid.torch.torchft import ProcessGroupBraid

TIMEOUT = timedelta(minutes=2)
SYNC_EVERY = 4


def new_manager(group, model, optimizer, rank, world):
    """Each replica is a world of one, with a store of its own."""
    address, master = os.environ["BRAID_LAB_ADDR"], os.environ["MASTER_ADDR"]
    meeting = dist.TCPStore(master, int(os.environ["MASTER_PORT"]), world, rank == 0, TIMEOUT)
    store, lighthouse = dist.TCPStore(address, 0, 1, True), None
    if rank == 0:
        lighthouse = LighthouseServer(bind="0.0.0.0:0", min_replicas=world, heartbeat_timeout_ms=60_000)
        meeting.set("lighthouse", f"http://{master}:{lighthouse.address().rsplit(':', 1)[1]}")

    def load(state):
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])

    manager = torchft.Manager(
        pg=group,
        checkpoint_transport=PGTransport(group, TIMEOUT, torch.device("cpu")),  # so a replica heals over Braid too
        load_state_dict=load,
        state_dict=lambda: {"model": model.state_dict(), "optimizer": optimizer.state_dict()},
        min_replica_size=world,
        use_async_quorum=False,
        replica_id=f"replica{rank}",
        rank=0,
        world_size=1,
        hostname=address,
        store_addr=address,
        store_port=store.port,
        lighthouse_addr=meeting.get("lighthouse").decode(),
        timeout=TIMEOUT,
        quorum_timeout=TIMEOUT,
    )
    return manager, (meeting, store, lighthouse)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=["diloco", "localsgd", "ddp"])
    parser.add_argument("--steps", type=int, default=8, help="how many of torchft's steps are to commit")
    parser.add_argument("--abort-at", type=int, help="have the last rank abort this step once, to show a retry")
    args = parser.parse_args()
    rank, world = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])

    model, group = Transformer(), ProcessGroupBraid(TIMEOUT)
    optimizer = new_optimizer(model)
    manager, servers = new_manager(group, model, optimizer, rank, world)
    method, trained = contextlib.nullcontext(), model
    if args.method == "diloco":
        outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.5, nesterov=True)
        method = DiLoCo(manager, [model], optimizer, outer, SYNC_EVERY, pin_memory=False)
    elif args.method == "localsgd":
        method = LocalSGD(manager, model, optimizer, SYNC_EVERY)
    else:
        trained, optimizer = torchft.DistributedDataParallel(manager, model), torchft.Optimizer(manager, optimizer)

    iteration = 0
    with method:
        while manager.current_step() < args.steps:
            if manager.current_step() == args.abort_at and rank == world - 1:
                args.abort_at = None
                group.parent.sync.begin()
                group.parent.barrier()  # a call that the others do not make
            optimizer.zero_grad()
            loss = trained(batches(iteration, world)[rank])
            loss.backward()
            optimizer.step()
            iteration += 1
            print(json.dumps({"loss": loss.item(), "committed": manager.current_step()}), flush=True)
    print(json.dumps({"weights": digest(model.parameters())}))
    group.parent.barrier().wait()  # the first rank's servers are needed until all have finished
    group.shutdown()
    manager.shutdown()
    del servers


if __name__ == "__main__":
    main()
