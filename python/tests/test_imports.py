"""No module of the PyTorch client imports one that imports it, even for a type's sake. Nor does any of its folders."""

import ast
import graphlib
from collections import defaultdict
from importlib.util import resolve_name

import pytest
from conftest import PYTHON


def imports():
    """Pairs of modules, each as the parts of its name after braid.torch."""
    files = {".".join(file.relative_to(PYTHON).with_suffix("").parts): file for file in (PYTHON / "braid/torch").rglob("*.py")}
    for name, file in files.items():
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom):
                source = resolve_name("." * node.level + (node.module or ""), name.rpartition(".")[0])
                targets = [f"{source}.{alias.name}" for alias in node.names]
            else:
                targets = [alias.name for alias in node.names] if isinstance(node, ast.Import) else []
            for target in targets:
                owner = target.rpartition(".")[0]
                if found := [module for module in (target, f"{target}.__init__", owner, f"{owner}.__init__") if module in files]:
                    yield tuple(name.split(".")[2:]), tuple(found[0].split(".")[2:])


@pytest.mark.parametrize("depth", [1, 2], ids=["folders", "modules"])
def test_imports_make_no_circle(depth):
    graph = defaultdict(set)
    for importer, imported in imports():
        if importer[:depth] != imported[:depth]:
            graph[importer[:depth]].add(imported[:depth])
    order = list(graphlib.TopologicalSorter(graph).static_order())  # which raises at a circle
    assert order.index(("_steps", "sync")[:depth]) < order.index(("backend",))
