"""An ordinary DDP script: one rank's part in learning to read handwritten digits.

It takes RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT from the environment, as
torchrun sets them. digits_in_lab.py starts it across a lab's sites.
"""

import argparse
import hashlib
import json

import torch
import torch.distributed as dist
from sklearn.datasets import load_digits
from torch.nn.functional import cross_entropy
from torch.nn.parallel import DistributedDataParallel

import braid.torch  # noqa: F401 (it registers the backend)

BATCH = 32  # for each rank
TRAINING_IMAGES = 1500  # the other 297 are the test


def mean_loss_and_gradients(model, images, labels):
    model.zero_grad()
    loss = cross_entropy(model(images), labels)
    loss.backward()
    total = loss.detach().clone()
    dist.all_reduce(total)
    return total.item() / dist.get_world_size()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backend", default="braid")
    parser.add_argument("--steps", type=int, default=40)
    args = parser.parse_args()

    dist.init_process_group(args.backend)
    rank, world = dist.get_rank(), dist.get_world_size()
    digits = load_digits()
    images, labels = torch.tensor(digits.data, dtype=torch.float32) / 16, torch.tensor(digits.target)
    torch.manual_seed(rank)  # DDP broadcasts the first rank's weights
    network = torch.nn.Sequential(torch.nn.Linear(64, 128), torch.nn.Tanh(), torch.nn.Linear(128, 10))
    model = DistributedDataParallel(network)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.3, momentum=0.9)
    batches = torch.Generator().manual_seed(0)

    for step in range(args.steps):
        batch = torch.randint(TRAINING_IMAGES, (world, BATCH), generator=batches)[rank]
        loss = mean_loss_and_gradients(model, images[batch], labels[batch])
        optimizer.step()
        print(json.dumps({"step": step, "loss": loss}), flush=True)

    weights = hashlib.sha256(b"".join(p.detach().numpy().tobytes() for p in network.parameters()))
    right = network(images[TRAINING_IMAGES:]).argmax(1) == labels[TRAINING_IMAGES:]
    print(json.dumps({"weights": weights.hexdigest(), "accuracy": right.float().mean().item()}))


if __name__ == "__main__":
    main()
