"""What the scripts on stopped voters share."""

from commands import tm, until


def resumes(cluster, is_word_needed):
    """Whether the log goes on with filing "a": by itself, or if the word is needed, only after `trust-disks`."""

    def saves():
        return cluster.call("POST", "/v1/indexes/keyword/write", {"ops": []})[0] == 200

    if is_word_needed:
        if until(saves, 25):
            return False
        tm("admin", "trust-disks", "--join", cluster.join, "--timeout", "30s")
    if not until(saves, 25):
        return False
    session = cluster.write("keyword", [])["session"]
    read = cluster.must("POST", "/v1/indexes/keyword/read", {"ids": ["a"], "session": session})
    return read["documents"][0]["revision"] == 1
