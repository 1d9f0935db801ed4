"""The Helm chart and the image, without Kubernetes. `make deploy-check` runs this; it builds Helm, so `make test` does not.

The rendered pods are started on a lab's machines, with the volumes, variables and users that a kubelet would give them.
"""

import base64
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import PATIENT, PYTHON, eventually

from braid.lab import Lab

ROOT = PYTHON.parent
CHART = "deploy/helm/braid"
HELM = ["go", "tool", "-modfile=tools/go.mod", "helm"]
SITES = {"east": "Us_East", "west": "west"}  # the lab's names, and the cluster's: one is no name for Kubernetes
TRAINING = {"hosts": 2, "firstHost": 1, "image": "theirs", "command": ["torchrun", "-m", "braid.example"], "sites": "Us_East,west"}


def run(*command, **options):
    return subprocess.run(list(map(str, command)), cwd=ROOT, text=True, stdout=subprocess.PIPE, check=True, **options).stdout


def decode(manifests):
    return [json.loads(line) for line in run("go", "-C", "tools", "run", "./manifests", input=manifests).splitlines()]


def render(release, **values):
    run(*HELM, "lint", "--strict", CHART, "--values", "-", input=json.dumps(values))
    return decode(run(*HELM, "template", release, CHART, "--values", "-", input=json.dumps(values)))


def of_kind(kind, objects):
    return [o for o in objects if o["kind"] == kind]


@pytest.mark.parametrize(
    "values, fix",
    [({}, "site"), ({"site": "a", "training": TRAINING}, "set relays=0"), ({"site": "a", "relays": 0, "training": {"hosts": 1}}, "training.image")],
)
def test_mistakes_in_values(values, fix):
    helm = subprocess.run([*HELM, "template", CHART, "--values", "-"], input=json.dumps(values), cwd=ROOT, text=True, capture_output=True)
    assert helm.returncode != 0 and fix in helm.stderr


def test_the_budget_and_the_monitor_select_the_pods():
    objects = render("site", site="a", relays=3, controller=True, monitoring={"enabled": True}, serviceAnnotations={"2": {"k": "v"}})
    objects += render("run", site="a", relays=0, training=TRAINING)

    def selected_by(kind):
        [selector] = [o["spec"]["selector"]["matchLabels"] for o in of_kind(kind, objects)]
        pods = [o for o in objects if "template" in o.get("spec", {})]
        return sorted(o["kind"] for o in pods if selector.items() <= o["spec"]["template"]["metadata"]["labels"].items())

    assert selected_by("PodDisruptionBudget") == ["StatefulSet"]
    assert selected_by("PodMonitor") == ["Deployment", "Job", "Job", "StatefulSet"]
    assert [s["metadata"].get("annotations") for s in of_kind("Service", objects)] == [{}, {}, {"k": "v"}, None]
    assert of_kind("PrometheusRule", objects)[0]["spec"]["groups"][0]["rules"]
    assert json.loads(of_kind("ConfigMap", objects)[0]["data"]["braid.json"])["panels"]


@pytest.mark.parametrize(
    "values, wanted",
    [
        ({}, {"any": True}),
        ({"namespaces": ["training"]}, {"matchNames": ["default", "training"]}),
        ({"namespaces": []}, {"matchNames": ["default"]}),
    ],
)
def test_the_monitor_looks_in_the_training_namespace(values, wanted):
    [monitor] = of_kind("PodMonitor", render("2027", site="a", monitoring={"enabled": True, **values}))
    assert monitor["spec"]["namespaceSelector"] == wanted and monitor["metadata"]["name"] == "2027"


def test_the_agent_can_be_given_a_volume():
    volume, mount = {"name": "models", "emptyDir": {}}, {"name": "models", "mountPath": "/models"}
    job, _ = of_kind("Job", render("run", site="a", relays=0, training=TRAINING | {"volumes": [volume], "agentVolumeMounts": [mount]}))
    assert mount in job["spec"]["template"]["spec"]["initContainers"][0]["volumeMounts"]


def test_values_that_are_reused_from_a_release_without_state_give_relays_a_volume():
    [usual], [reused] = (of_kind("StatefulSet", render("site", site="a", **values)) for values in ({}, {"state": None}))
    assert reused == usual


def test_any_release_renders_names_that_kubernetes_allows():
    releases = ["llama-3-1", "llama-3.1", "7b", "1.5", "no", "7" + "a." * 25 + "bc", "7" + "a." * 25 + "bd"]
    services = []
    for release in releases:
        objects = render(release, site="a", relays=0, training=TRAINING)
        [service] = [o["metadata"]["name"] for o in of_kind("Service", objects)]
        services.append(service)
        for rank, job in enumerate(of_kind("Job", objects)):
            pod = job["spec"]["template"]["spec"]
            env = {variable["name"]: variable["value"] for variable in pod["containers"][0]["env"]}
            assert (job["metadata"]["name"], pod["hostname"], pod["subdomain"]) == (f"{service}-{rank}", f"{service}-{rank}", service)
            assert (env["BRAID_JOB"], env["PET_MASTER_ADDR"]) == (release, f"{service}-0.{service}")
    assert all(re.fullmatch("[a-z][a-z0-9-]*[a-z0-9]", name) and len(f"{name}-4095") <= 63 for name in services)
    assert services[0] == releases[0] and len(set(services)) == len(releases)


class Pod:
    """One pod on one of the lab's machines."""

    def __init__(self, world, machine, name, template, claims=()):
        self.world, self.machine, self.name, self.spec = world, machine, name, template["spec"]
        self.folder = Path(tempfile.mkdtemp(dir=world.folder))
        for volume in [*self.spec["volumes"], *(claim["metadata"] for claim in claims)]:
            self._make_volume(volume)

    def _make_volume(self, volume):
        folder = self.folder / volume["name"]
        folder.mkdir()
        folder.chmod(0o777)
        files = dict(self.world.secrets[volume["secret"]["secretName"]]) if "secret" in volume else {}
        for source in volume.get("projected", {}).get("sources", []):
            secret = self.world.secrets[source["secret"]["name"]]
            files |= {item["path"]: secret[item["key"]] for item in source["secret"]["items"]}
        for path, data in files.items():
            (folder / path).parent.mkdir(exist_ok=True)
            (folder / path).write_bytes(base64.b64decode(data))
            (folder / path).chmod((volume.get("secret") or volume["projected"])["defaultMode"])
            os.chown(folder / path, 0, self.spec["securityContext"]["fsGroup"])

    def _start(self, *command, **popen):
        return self.world.lab.start(self.machine, 0, command, **popen)

    def start_braid(self, container):
        user, buildah = self.spec["securityContext"], self.world.buildah
        mounts = [f"--volume={self.folder / m['name']}:{m['mountPath']}:{'ro' if m.get('readOnly') else 'rw'}" for m in container["volumeMounts"]]
        options = ["--isolation=chroot", "--cap-drop=ALL", f"--user={user['runAsUser']}:{user['runAsGroup']}", *mounts]
        root = run(*buildah, "from", "--pull-never", container["image"]).strip()
        run(*buildah, "config", "--volume=/var/lib/braid-", root)  # in a chroot, the image's own volume would hide the pod's
        args = [arg.replace("$(POD)", self.name) for arg in container["args"]]
        self._start(*buildah, "run", *options, root, "--", *self.world.entry_point, *args)
        for kind in "startupProbe", "livenessProbe", "readinessProbe":
            if kind in container:
                url = "http://{0}:{port}{path}".format(self.world.address(self.machine), **container[kind]["httpGet"])
                eventually(lambda: self._start("curl", "--noproxy", "*", "-fs", "-o", os.devnull, url).wait() == 0, pause=0.5)

    def start_trainer(self, names):
        """There is no image with PyTorch here, so the trainer runs outside any, and sees volumes at their real paths."""
        [container] = self.spec["containers"]
        env = {"GLOO_SOCKET_IFNAME": "wan", "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        for variable in container["env"]:
            value = names.get(variable["value"], variable["value"])
            for mount in container["volumeMounts"]:
                value = value.replace(mount["mountPath"], str(self.folder / mount["name"]))
            env[variable["name"]] = value
        return self._start("env", *[f"{name}={value}" for name, value in env.items()], *container["command"], stdout=subprocess.PIPE)


class World:
    """The image, and the Secrets of a cluster whose relays are on the lab's machines."""

    def __init__(self, lab, folder):
        self.lab, self.folder, self._nodes = lab, folder, lab.nodes()
        self.buildah = ["buildah", "--storage-driver=vfs", f"--root={folder}/images", f"--runroot={folder}/run"]
        run("make", "image", f"ENGINE={' '.join(self.buildah)}")
        image = run(*self.buildah, "images", "--quiet", "--filter=dangling=false").strip()
        self.entry_point = json.loads(run(*self.buildah, "inspect", "--type=image", image))["OCIv1"]["config"]["Entrypoint"]

        sites = [{"name": name, "hosts": 3, "relays": [self._relay(site, i) for i in range(2)]} for site, name in SITES.items()]
        cluster = {"name": "chart", "controller": {"site": SITES["east"], "admin": ":9400"}, "sites": sites}
        (folder / "cluster.yaml").write_text(json.dumps(cluster))
        run(lab.binary, "init", folder / "cluster.yaml", "--out", folder / "keys")
        self.secrets = {}
        for name in SITES.values():
            exported = run(lab.binary, "export", name, "relay", "host", "controller", "--format=kubernetes", "--dir", folder / "keys")
            secrets = decode("\n---\n".join(map(json.dumps, json.loads(exported)["items"])))
            self.secrets |= {secret["metadata"]["name"]: secret["data"] for secret in secrets}

    def _relay(self, site, number):
        return {"addr": f"{self.address(f'relay/{site}/{number}')}:7400", "admin": ":9400"}

    def address(self, machine):
        return self._nodes[machine]["addr"]

    def install_site(self, site):
        objects = render("site", site=SITES[site], relays=2, controller=site == "east")
        [relays] = of_kind("StatefulSet", objects)
        names = [f"{relays['metadata']['name']}-{i}" for i in range(relays["spec"]["replicas"])]
        assert [s["spec"]["selector"]["statefulset.kubernetes.io/pod-name"] for s in of_kind("Service", objects)] == names
        claims = relays["spec"]["volumeClaimTemplates"]
        pods = [Pod(self, f"relay/{site}/{i}", name, relays["spec"]["template"], claims) for i, name in enumerate(names)]
        pods += [Pod(self, "controller", "", d["spec"]["template"]) for d in of_kind("Deployment", objects)]
        for pod in pods:
            pod.start_braid(*pod.spec["containers"])
        for pod in pods[: len(names)]:
            eventually(lambda pod=pod: list(pod.folder.glob("state/*.db")))

    def install_run(self, site):
        objects = render("run", site=SITES[site], relays=0, training=TRAINING)
        pods = [Pod(self, f"host/{site}/{i}", "", job["spec"]["template"]) for i, job in enumerate(of_kind("Job", objects))]
        names = {f"{pod.spec['hostname']}.{pod.spec['subdomain']}": self.address(pod.machine) for pod in pods}
        for pod in pods:
            assert len(list(pod.folder.rglob("key.pem"))) == 1
            pod.start_braid(*pod.spec["initContainers"])
        return [pod.start_trainer(names) for pod in pods]


def test_the_pods_train_across_two_sites(triangle):
    with tempfile.TemporaryDirectory() as folder, Lab("--network-only", *triangle) as lab:
        world = World(lab, Path(folder))
        for site in SITES:
            world.install_site(site)
        trainers = [trainer for site in SITES for trainer in world.install_run(site)]
        outputs = "".join(trainer.communicate(timeout=2 * PATIENT)[0] for trainer in trainers)
        weights = re.findall(r"ends with weights (\w{16})", outputs)
        assert len(weights) == 4 and len(set(weights)) == 1
