// Package native is the public binary form of a result, on the wire and in files:
// the tree's own records in checked frames.
//
// A stream is whole only if it ends with a trailer. A [Reader] checks each frame and each piece, and leaves the order
// and the totals to its caller:
//
//	r := native.NewReader(file)
//	key, samples, err := r.Next() // and so on, until io.EOF
//
// # The format
//
// A response and a file have the same form: the 7 bytes 89 53 4C 55 49 43 45 (\x89SLUICE), the version as one byte, and
// frames. Integers are little-endian. The media type is application/vnd.sluice.native.
//
// # Versions
//
// Version 2 adds Packed frames, and version 2 of the chunks that package chunk specifies.
//
//	                           Version
//	-------------------------  ---------------------------------------------------------------------------------------
//	A response                 1, unless the request has native_version=2. sluice export and the Go client ask for 2.
//	                           A server that knows only 1 answers in 1.
//	A file from sluice export  2, unless you give --native-version 1, which the first release reads too.
//
// For version 1 the root rewrites newer chunks, on one core for each request. The samples and the checksum are the
// same.
//
// # Frames
//
//	Offset  Type  Field
//	------  ----  -----------------------------------------------------------------------------
//	0       u32   Kind
//	4       u32   Length of the payload
//	8       u64   Sequence number, from 0. Only stripes need it; a reader of a file ignores it.
//	16      u32   CRC-32C of bytes 0 to 15, followed by the payload
//	20            Payload
//
//	Kind  Name       Payload
//	----  ---------  -------------------------------------------------------------------------------------------------
//	1     Records    Whole records, 1 MiB at most.
//	2     Heartbeat  Empty. Sent every 100 ms while the server waits for data. It carries the next unused sequence
//	                 number, which stays unused. A frame with a lower number may still follow it.
//	3     End        The trailer or the error, as in ndjson. It is the last frame; a stream without one is not whole.
//	4     Query      The query's id, as sluice status lists it. It comes before the first records, uses up no number,
//	                 and is sent only with Sluice-Heartbeat: body.
//	5     Packed     Version 2 only. Records in a shorter form, which take 1 MiB at most when unpacked.
//	6     Warning    One of the trailer's warnings, as soon as it is known, so that a response which breaks does not
//	                 lose it. It uses up no number, and is sent only with the header Sluice-Warnings: frames.
//
// A client can ask for heartbeats before the first frame too, with the header Sluice-Heartbeat:
//
//	Value  Every 100 ms until there is data
//	-----  -----------------------------------------------------------------------------------------------------------
//	body   A heartbeat frame, which passes any proxy. The first heartbeat fixes the status at 200, so a later failure
//	       shows only in the End frame, and the response ends normally. A survey sends spaces, and then its answer or
//	       {"error":{...}}.
//	1      A 102 Processing, so that the status still tells of a failure. nginx and Python's http.client mistake it
//	       for the final answer.
//
// # Records
//
//	Offset  Type  Field
//	------  ----  -------------------------------------------------------------------
//	0       u8    Kind
//	1       u8    0
//	2       u16   Length of the body
//	4       u16   Number of samples, 1,536 at most
//	6       u16   Length of the key
//	8       i64   First timestamp
//	16      i64   Last timestamp
//	24      u64   The samples' share of the checksum's sum
//	32      u64   The same total over the NaNs alone, computed from their actual bits
//	40            The key, then the body
//
//	Kind  Name         Meaning
//	----  -----------  -----------------------------------------------------------------------------------------------
//	1     Piece        Samples of the key's series, with a body in the chunk format. A series' pieces follow each
//	                   other in time order.
//	4     Progress     Nothing more will come for this key or any before it. A reader may skip it.
//	5     Gap          The shard in the body (u32) is missing after this key and last timestamp. An empty key means
//	                   from the start, and the greatest i64 means the end of the series. The trailer repeats it.
//	10    Unconfirmed  Only with allow_unconfirmed: the later samples of the shard in the body (u32) may come from one
//	                   replica. It has no key. The trailer repeats it.
//
// A key is name, value, name, value, in name order, each followed by 00. Inside them, 00 is written 01 01 and 01 is
// written 01 02. Keys compare as bytes in the order of the series.
//
// The sums are computed when samples are stored, so a reader that recomputes them checks the whole way from the disk.
//
// # Packed frames
//
// The payload is records, and then a u32: their size when unpacked. A record that begins with its kind is as above. One
// that begins with 80 or 81 is a Piece, and is relative to the Piece before it in the frame. Before the first, all
// numbers are 0 and the key is empty. uvarint and varint are as in chunks.
//
//	Type       Field
//	---------  -------------------------------------------------------------------------------------------------------
//	u8         80, or 81 if the total over the NaNs is not 0
//	u64        The share of sum
//	u64        The total over the NaNs, only after 81
//	uvarint    Length of the body
//	4 varints  What to add to the previous number of samples, first timestamp, last minus first timestamp, and length
//	           of the key
//	           The key, then the body
//
// To read the key, start at the beginning of the previous key, and repeat until the new one has its length:
//
//  1. Read a uvarint, and copy that many bytes of the previous key.
//  2. If the key is still short, copy bytes from the payload up to and including the next 00. In the previous key, skip
//     past the next 00, or to its end.
//
// # Stripes
//
// One TCP connection cannot fill a long or fast link, so a response can be spread over several, called stripes. A
// native response has a secret id in its Sluice-Stripe header, and from its first records on, POST
// /api/v1/export/stripe with id=... adds a connection to it, up to 12 in all, on the same server. Each connection
// begins with the 8 bytes above, and then carries some of the frames, with rising numbers. The client puts them in
// order. One connection carries the trailer, all carry an error, and only the first has heartbeats.
//
// The same request with keep=N answers 204, and ends all but N connections cleanly, each after its present frame. A
// refused join changes nothing. If a joined connection breaks, the export ends with unavailable.
//
// If the response has the header Sluice-Resend, the same request with resend=N answers with the 8 bytes and frame N
// alone. Use it when a frame's connection is stuck. The frame may then arrive twice. The server keeps each connection's
// last 5 MiB or 16 frames for 2 s, memory permitting, and answers 400 for any other frame.
package native
