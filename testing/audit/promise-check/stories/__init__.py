"""Stories whose every answer is known beforehand, one subject to a file. Importing this adds them all."""

import importlib
import pkgutil

for subject in pkgutil.iter_modules(__path__):
    importlib.import_module(f"{__name__}.{subject.name}")
