# Arrow as a stream

An Arrow export has a row a sample, and each row has its series' labels: about 170 bytes of JSON. Blocks must be encoded side by side, in bounded memory, and go to a pipe too.

| Labels as | Bytes a row | Why not, or why |
|---|---|---|
| Plain text | 170 | Seven times the rest of the row. |
| One growing dictionary, in the file format | 4 | A block's indices depend on all blocks before it, and a reader holds 30 million label sets. |
| String views | 16 | Would allow the file format, but is a young type that many tools' kernels lack. Not built. |
| **A dictionary for each batch** | **4** | Only the stream format allows it. |

So it is a stream, at 28 bytes and about 3.3 ns a sample beyond decoding. The price is that `read_feather` refuses it. A stream that is cut between two batches looks whole to
other readers, so the trailer travels in the metadata of a last, empty batch, and `verify` wants it there.

## Over HTTP

Python needed the binary for Arrow, or else `ndjson`. With `format=arrow`, pyarrow reads 28.8 million rows from a root in 0.35 to 0.8 s, where `ndjson` takes 3.9 s to parse (a busy machine, loopback).
One goroutine makes batches of 16,384 rows, and reserves about 3.3 MB for them.

Few readers look for the trailer, and a cut must not pass. With whole batches sent, a server that failed after 34,560 of 144,000 rows left a file that pyarrow and Polars both read without a word.

| Way | Why not, or why |
|---|---|
| Rely on HTTP's missing last chunk | Lost in a file, and behind a proxy that speaks HTTP/1.0. |
| End with a broken message | Names the cause, but a server that is killed sends nothing. We do this too. |
| The file format, whose footer comes last | Cannot replace dictionaries, and cannot be read as it arrives. |
| **Hold back each batch's last byte until the next** | Wherever the server stops, it is inside a message. A reader gets each batch one batch later. |

A link that breaks at exactly a message's end still looks whole to Arrow, and no stream can help that. HTTP and `verify` report it.

## A wrong guess

We took arrow-go's limits on metadata and body sizes to make it safe on damaged files. The fuzzer needed 78 inputs to show otherwise: the library allocates by the length of a list
inside the metadata, and asked for 159 GB, which no `recover` catches. `guard.go` now frames the messages itself and checks those lengths first.
