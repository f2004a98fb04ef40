"""A mapping from `fsspec.get_mapper` hides the errors of its removals."""

import scene

scene.use_python_sdk()
import fsspec
import keelhaul


def scenario(cluster):
    fsspec.get_mapper("kh://b/m")["a"] = b"1"
    config = cluster.variant("unreachable", gateways=["127.0.0.1:1"])
    try:
        fsspec.get_mapper("kh://b/m", config=config, timeout=0.2).clear()
    except keelhaul.Error:
        return None
    return f"clear() raised nothing, and {cluster.names()} is still there"


scene.main(scenario)
