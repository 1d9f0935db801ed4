"""What the examples train: a small transformer that learns Python's own manual, byte by byte."""

import hashlib
import json
from pydoc_data.topics import topics

import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import Subset

VOCABULARY, CONTEXT, WIDTH, LAYERS = 256, 64, 96, 4
BATCH = 8  # for each rank
TEXT = torch.frombuffer(bytearray(" ".join(" ".join(topics.values()).split()).encode()), dtype=torch.uint8).long()
ROWS = Subset(TEXT.unfold(0, CONTEXT + 1, CONTEXT), range(640))  # a data set, for trainers that share one out


class Transformer(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)  # the same start at every rank
        self.tokens = nn.Embedding(VOCABULARY, WIDTH)
        self.positions = nn.Embedding(CONTEXT, WIDTH)
        options = {"dropout": 0, "activation": "gelu", "batch_first": True, "norm_first": True}
        self.blocks = nn.ModuleList(nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, **options) for _ in range(LAYERS))
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, VOCABULARY))

    def forward(self, rows):
        """The loss in guessing each byte of the rows from those before it."""
        x = self.tokens(rows[:, :-1]) + self.positions.weight
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT, device=x.device)
        for block in self.blocks:
            x = block(x, mask, is_causal=True)
        return cross_entropy(self.head(x).flatten(0, 1), rows[:, 1:].flatten())


def batches(iteration, ranks):
    """Every rank's rows for one iteration."""
    starts = torch.randint(len(TEXT) - CONTEXT, (ranks, BATCH, 1), generator=torch.Generator().manual_seed(iteration))
    return TEXT[starts + torch.arange(CONTEXT + 1)]


def new_optimizer(model):
    return torch.optim.AdamW(model.parameters(), lr=3e-3)


def digest(tensors):
    return hashlib.sha256(b"".join(tensor.detach().cpu().numpy().tobytes() for tensor in tensors)).hexdigest()[:16]


def report(rows, loss):
    print(json.dumps({"samples": [digest([row]) for row in rows], "loss": loss.item()}), flush=True)


def report_weights(parameters):
    print(json.dumps({"weights": digest(parameters)}), flush=True)
