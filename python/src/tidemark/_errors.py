"""What can go wrong with a call."""

from typing import Any

from ._results import Stage, WithheldPut, stages_from
from ._session import Index


class TidemarkError(Exception):
    """The base of this package's errors."""

    transient = True
    """Whether the same call may succeed later."""


class Unreachable(TidemarkError):
    """No gateway answered. A write may have been saved all the same; sending it again is safe."""


class NotSaved(TidemarkError):
    """These `ops` have not taken effect, and no later call will send them. Those of `patch` are patches."""

    transient = False

    def __init__(self, message: str, ops: list[Any]) -> None:
        super().__init__(message, ops)
        self.ops = ops

    def __str__(self) -> str:
        return str(self.args[0])


class Withheld(TidemarkError):
    """All that the call was given is saved, but these `puts` may be sealed, and so are not shown."""

    transient = False

    def __init__(self, puts: list[WithheldPut]) -> None:
        super().__init__(puts)
        self.puts = puts

    def __str__(self) -> str:
        return (
            "these puts are saved, but are withheld until an admin settles them: "
            f"{[put.id for put in self.puts[:10]]}, {len(self.puts)} in all. See `tidemark seals withheld`"
        )


class ApiError(TidemarkError):
    """The cluster refused. After a `status` under 500, nothing was saved."""

    def __init__(self, status: int, error: dict[str, Any], retry_after: float | None = None) -> None:
        super().__init__(status, error, retry_after)
        self.status = status
        self.code: str = error["code"]
        self.message: str = error["message"]
        self.unknown_session: bool = error.get("unknown_session", False)
        """The cluster has lost or never had what the session had seen. The client has started a new one."""
        self.retry_after = retry_after
        self.transient = (status == 429 or status >= 500) and not self.unknown_session

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class TooStale(ApiError):
    """The answer would have been staler than `max_staleness_ms`."""

    @property
    def stages(self) -> dict[Index, Stage]:
        return stages_from(self.args[1]["stages"])
