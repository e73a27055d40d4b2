"""1,100 connections that send nothing keep every new client out of a gateway with TLS, which is to take 16,384.
With --control the gateway has no TLS. It needs `openssl` and the Python client."""

import resource
import socket
import subprocess
import time

import nodes
from tools_lib import CONTROL, Cluster, main

from tidemark import Client, Delete, Unreachable


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster()
    gateway, key, certificate = cluster.gateways[0], cluster.folder + "/key.pem", cluster.folder + "/cert.pem"
    words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:" + nodes.HOST
    subprocess.run([*words.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    gateway.kill()
    gateway.extra = [] if CONTROL else ["--tls-cert", certificate, "--tls-key", key]
    gateway.start()
    url = ("http://" if CONTROL else "https://") + gateway.http
    Client(url, ca=certificate).writer("keyword", patience=30).write([Delete("a", 1)])
    host, port = gateway.http.split(":")
    silent = [socket.create_connection((host, int(port))) for _ in range(1100)]
    began, failures = time.monotonic(), 0
    while time.monotonic() - began < 30:
        try:
            Client(url, ca=certificate).write("keyword", [Delete("b", 1)])
            break
        except Unreachable:
            failures += 1
    print(
        f"beside {len(silent)} silent connections, a delete took {time.monotonic() - began:.1f} s and failed {failures} times"
    )
    return failures > 0


main(case)
