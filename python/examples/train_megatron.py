"""Megatron-Core across sites: in_lab.py --ranks 2 without_gpu.py train_megatron.py"""

import argparse
import itertools
import os

import torch
import torch.distributed as dist
from megatron.core import parallel_state
from megatron.core.distributed import DistributedDataParallel, DistributedDataParallelConfig, finalize_model_grads
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.tensor_parallel import model_parallel_cuda_manual_seed
from megatron.core.transformer import TransformerConfig
from torch.utils.data import DataLoader, DistributedSampler
from transformer import BATCH, CONTEXT, ROWS, VOCABULARY, WIDTH, report, report_weights

import braid.torch  # noqa: F401 (registers the backend)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=5)
parser.add_argument("--tensor-parallel", type=int, default=1, help="it should divide each site's ranks")
args = parser.parse_args()

torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
dist.init_process_group("braid")
parallel_state.initialize_model_parallel(args.tensor_parallel)

torch.manual_seed(0)
model_parallel_cuda_manual_seed(0)
sizes = {"num_layers": 2, "hidden_size": WIDTH, "num_attention_heads": 4, "tensor_model_parallel_size": args.tensor_parallel}
config = TransformerConfig(use_cpu_initialization=True, **sizes)
gpt = GPTModel(config, get_gpt_layer_local_spec(), VOCABULARY, CONTEXT).cuda()
model = DistributedDataParallel(config, DistributedDataParallelConfig(use_distributed_optimizer=True), gpt)
optimizer = get_megatron_optimizer(OptimizerConfig(lr=3e-3, use_distributed_optimizer=True), [model])
replicas, replica = parallel_state.get_data_parallel_world_size(), parallel_state.get_data_parallel_rank()
positions = torch.arange(CONTEXT).expand(BATCH, -1).cuda()
for rows in itertools.islice(DataLoader(ROWS, BATCH, sampler=DistributedSampler(ROWS, replicas, replica)), args.steps):
    model.zero_grad_buffer()
    optimizer.zero_grad()
    loss = model(rows[:, :-1].cuda(), positions, None, labels=rows[:, 1:].cuda()).mean()
    loss.backward()
    finalize_model_grads([model])
    optimizer.step()
    report(rows, loss)
report_weights(model.parameters())
dist.destroy_process_group()
