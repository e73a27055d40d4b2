"""What the scripts on withheld filings share."""

import tools_lib
from nodes import INDEXES


class Cluster(tools_lib.Cluster):
    def send(self, *filings, index="keyword", **more):
        """Each filing is (id, revision, text, fields or a docket). Returns the answer's remarks."""
        ops = [
            self.put(index, id, revision, text, {"docket": fields} if isinstance(fields, str) else fields)
            for id, revision, text, fields in filings
        ]
        answer = self.write(index, ops, stamp=self.write(index, [])["commit"], wait="searchable", **more)
        remarks = {key: value for key, value in answer.items() if isinstance(value, list) and value}
        if len(filings) < 4 and index == "keyword":
            print("put", *filings, "->", remarks or "plain 200", flush=True)
        return remarks

    def everywhere(self, *filings):
        return {index: self.send(*filings, index=index) for index in INDEXES}["keyword"]

    def seal(self, where, *how, **more):
        return self.client("seal", "--where", where, *(how or ["--forever"]), "--yes", **more)

    def text(self, id):
        """The text that is shown once all that has been acknowledged is applied."""
        return self.read(id, session=self.write("keyword", [])["session"]).get("text")
