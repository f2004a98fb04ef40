"""usage: mirror.py up|down BUCKET FOLDER. Copies the files that its input names, 256 at a time."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import keelhaul

way, bucket, folder = sys.argv[1:]
client = keelhaul.Client()
transfer = client.put_file if way == "up" else client.get_file
with ThreadPoolExecutor(256) as pool:
    list(pool.map(lambda it: transfer(bucket, it, Path(folder, it)), sys.stdin.read().split()))
