"""Prints the licences of the libraries that the program is built from, and where their source is."""

import json
import subprocess
from pathlib import Path

LICENCE_FILES = ("license", "licence", "copying", "copyright", "notice", "unlicense")


def cargo(*words: str) -> str:
    return subprocess.check_output(["cargo", *words, "--locked"], text=True)


def main() -> None:
    tree = cargo("tree", "--package", "tidemark", "--edges", "normal", "--prefix", "none")
    built = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = json.loads(cargo("metadata", "--format-version", "1", "--filter-platform", "host-tuple"))
    users: dict[str, list[str]] = {}
    print(
        "Tidemark is built from these libraries, unchanged. Each line has a library's licence and its source."
    )
    print("The source of those under MPL-2.0 is offered on the terms at https://mozilla.org/MPL/2.0/.\n")
    for package in metadata["packages"]:
        name, version = package["name"], package["version"]
        if package["source"] and (name, f"v{version}") in built:
            print(f"{name} {version}: {package['license']}, https://crates.io/crates/{name}/{version}")
            # Fonts and tables of characters come with licences of their own.
            root = Path(package["manifest_path"]).parent
            for file in sorted([*root.iterdir(), *root.glob("assets/*")]):
                if file.is_file() and file.name.lower().startswith(LICENCE_FILES):
                    users.setdefault(file.read_text(encoding="utf-8").strip(), []).append(name)
    for text, names in users.items():
        print(f"\n==== {', '.join(names)} ====\n\n{text}")


if __name__ == "__main__":
    main()
