"""Just enough HTTP/1.1 to tell a request that was never sent from one that was never answered."""

import asyncio
import json
from dataclasses import dataclass

UNSENT = -1
BROKEN = 0
FAILURES = (OSError, EOFError, asyncio.TimeoutError)


@dataclass
class Answer:
    status: int
    headers: dict
    body: bytes

    def json(self):
        return json.loads(self.body) if self.body[:1] == b"{" else {}


async def send(connection, method, path, headers, body):
    """Sends a request, and reads the head of its answer."""
    reader, writer = connection
    fields = {"Host": "localhost", "Connection": "close", "Content-Length": len(body)} | headers
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    writer.write(f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body)
    first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    pairs = (line.split(":", 1) for line in rest)
    return int(first.split()[1]), {name.lower(): value.strip() for name, value in pairs}


async def chunks(reader, headers):
    if "chunked" not in headers.get("transfer-encoding", ""):
        yield await reader.readexactly(int(headers.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]


async def request(address, method, path, headers, body=b"", patience_s=15):
    try:
        connection = await asyncio.wait_for(asyncio.open_connection(*address), patience_s)
    except FAILURES:
        return Answer(UNSENT, {}, b"")

    async def exchange():
        status, fields = await send(connection, method, path, headers, body)
        return Answer(status, fields, b"".join([c async for c in chunks(connection[0], fields)]))

    try:
        return await asyncio.wait_for(exchange(), patience_s)
    except FAILURES:
        return Answer(BROKEN, {}, b"")
    finally:
        connection[1].close()


async def lines(address, path, headers, refusals=None):
    """The lines of a streamed answer, until it breaks. Any other answer is added to `refusals`."""
    connection = None
    try:
        connection = await asyncio.open_connection(*address)
        status, fields = await send(connection, "GET", path, headers, b"")
        if status != 200 and refusals is not None:
            body = b"".join([chunk async for chunk in chunks(connection[0], fields)])
            refusals.append(Answer(status, fields, body))
            return
        rest = b""
        async for chunk in chunks(connection[0], fields):
            *whole, rest = (rest + chunk).split(b"\n")
            for line in whole if status == 200 else []:
                yield line
    except FAILURES:
        return
    finally:
        if connection:
            connection[1].close()
