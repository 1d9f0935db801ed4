"""DeepSpeed across sites: in_lab.py --ranks 2 train_deepspeed.py"""

import argparse
import itertools

import deepspeed
import torch.distributed as dist
from transformer import BATCH, ROWS, Transformer, new_optimizer, report, report_weights

import braid.torch  # noqa: F401 (registers the backend)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=5)
parser.add_argument("--stage", type=int, default=1, help="of ZeRO")
args = parser.parse_args()

deepspeed.init_distributed("braid")

model = Transformer()
config = {"train_micro_batch_size_per_gpu": BATCH, "gradient_clipping": 0, "zero_optimization": {"stage": args.stage}}
engine, _, loader, _ = deepspeed.initialize(model=model, optimizer=new_optimizer(model), training_data=ROWS, config=config)
for rows in itertools.islice(loader, args.steps):
    engine.backward(loss := engine(rows.to(engine.device)))
    engine.step()
    report(rows, loss)
with deepspeed.zero.GatheredParameters(list(model.parameters())):
    report_weights(model.parameters())
dist.destroy_process_group()
