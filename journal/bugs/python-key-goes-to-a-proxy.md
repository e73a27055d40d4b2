# The Python client sent its key to the office's proxy

## How it showed
With `HTTP_PROXY` set, a call to 127.0.0.1 went to the proxy with its key and query, even with `NO_PROXY=localhost`. An IPv6 range in `NO_PROXY`,
or a SOCKS `ALL_PROXY`, stopped the client from being made. The command line worked under all these settings.

## Cause
httpx reads those variables by default.

## Options
| Option | Verdict |
| --- | --- |
| Exempt loopback | A gateway elsewhere in the office would still be called through the proxy, and the two failures would stay |
| Use the variables for `https://` only | The key is safe in a tunnel, but the two failures would stay, and the two clients would take different routes |
| Read no variable, and take a `proxy` argument | Chosen. A program that relied on the variables must now pass the argument |

## The rest of the kind
`Client(urls=[], key=…)` sent the key to `TIDEMARK_URL`, and `Client(other_cluster, key="")` sent `TIDEMARK_KEY` there. Only an argument that is
left out now gets a default. Neither client follows redirects, and the Rust client reads no proxy variable. A model's download keeps its token
across a redirect only within one host.

## Test
`python/tests/test_keys.py`.
