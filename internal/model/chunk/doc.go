// Package chunk holds runs of samples, and encodes them compactly and bit for bit.
//
// An [Encoder] and a [Decoder] keep their buffers, so neither allocates once it has grown. The decoder trusts no input,
// and its samples are valid only until its next call:
//
//	var d chunk.Decoder
//	samples, err := d.Decode(body)
//
// The rest of this comment specifies the format. It is public, since the native export format contains chunks.
//
// # The format
//
// A chunk holds 1 to 1,536 samples of one series, with strictly rising times. It keeps every bit, including the
// payloads of NaNs and the sign of zero. The store keeps chunks on disk, and the tree forwards them undecoded.
//
// Times and values each become a column of integers. A value such as 230.41 is stored as 23041 with a scale of two
// decimals; the few values that don't fit the chunk's scale are listed as exceptions.
//
// There are two versions. Version 2 adds what is marked (2): multiplied scales, corrections, tables and Rice blocks. A
// chunk that uses none of them says version 1. A client gets version 2 only if it asks.
//
// # Conventions
//
//	term        meaning
//	----------  --------------------------------------------------------------------
//	byte        one unsigned byte
//	uvarint     an unsigned LEB128 number of at most 64 bits, as in Protocol Buffers
//	varint      a signed number: a uvarint u that stands for (u >> 1) XOR -(u AND 1)
//	arithmetic  on 64-bit two's complement integers, wrapping on overflow
//
// # Chunk
//
//	field    type     meaning
//	-------  -------  --------------------------------------------
//	version  byte     1 or 2
//	scale    byte     how an integer becomes a value
//	count    uvarint  the number of samples
//	times    column   milliseconds since 1970 UTC
//	values            count values, or a table if the scale is 254
//
// A chunk ends by itself. Wherever one is expected, several may stand end to end, if the times keep rising and they
// hold at most 1,536 samples in all. Sluice writes no single chunk of more than 30 KiB. Chunks have no checksum of
// their own: the frames and files around them do.
//
// # Values
//
//	field            type     meaning
//	---------------  -------  -----------------------------------------------------------
//	multiplier (2)   uvarint  m, from 1 to 2^24 − 1; only present if the scale multiplies
//	integers         column   one for each value
//	corrections (2)  column   one for each value; only present if the scale says so
//	size             uvarint  the length of the next field, in bytes
//	exceptions                values that replace what their integers stand for
//
// With e from 0 to 22, and IEEE 754 arithmetic on float64:
//
//	scale                          the value of the integer n
//	-----------------------------  -----------------------------------------------------------------------------------
//	e                              n / 10^e. Multiplying by 10^-e gives other bits.
//	128 + e                        f32(n / 10^e), where f32 rounds to the nearest float32 and widens again
//	64 + e (2)                     n × (m / 10^e): what a gateway makes of a register and a factor such as 0.01 or
//	                               0.05
//	192 + e (2)                    f32(n × f32(m / 10^e))
//	32 more than any of those (2)  the same, with corrections
//	255                            the float64 whose bits are n
//
// Corrections repair errors in a value's last bits. Their column c is a running total: add c[i] - c[i-1] to the bits of
// value i, taken as an integer, where c[-1] is 0. Exceptions are applied after that.
//
// # Tables, in version 2
//
// A table lists values that repeat, such as those of a sensor whose step is not a round number.
//
//	field    type     meaning
//	-------  -------  ------------------------------------------------
//	entries  uvarint  from 1 to 512
//	scale    byte     any but 254
//	values            that many values
//	indexes  column   for each sample, the number of its entry, from 0
//
// # Column
//
//	field   type     meaning
//	------  -------  ----------------------------------------------
//	unit    uvarint  usually 1
//	origin  varint   only present if unit is not 1
//	blocks           as many as it takes to give all the integers x
//
// If unit is not 1, the column's integers are origin + unit × x. That removes what whole seconds, memory pages or
// widened float32s have in common.
//
// Each block starts with three fields:
//
//	field   type    meaning
//	------  ------  -------------------------------------------------------------------------------
//	tag     byte    the shape, and the width w of a residual in bits
//	offset  varint  start is this plus the last x of the block before, or plus 0 in the first block
//	step    varint  what each integer adds
//
//	tag              shape  what follows                        the block's x[i], from i = 0
//	---------------  -----  ----------------------------------  ------------------------------------------
//	0                run    its length, a uvarint of 1 or more  start + (i+1) × step
//	w, from 1 to 64  line   residuals                           start + (i+1) × step + r[i]
//	128 + w          delta  residuals                           x[i-1] + step + r[i], where x[-1] is start
//	65 (2)           Rice   Rice codes                          as for delta
//
// Any block but a run has 128 integers, or all that the column still lacks if that is fewer. In a line or delta block
// the residuals r are unsigned and packed from the least significant bit, as in Parquet: read the bytes as one
// little-endian number, and r[i] is its bits from i × w on. The last byte is filled up with zeros.
//
// # Rice codes, version 2
//
// The block's residuals fall into groups of 32, of which the last may be shorter.
//
//	field      type                   meaning
//	---------  ---------------------  --------------------------------------------------------------------------------
//	kinds      a byte for each group  0 if the group's residuals are all 0, and it has no codes. Otherwise k + 1, for
//	                                  k from 0 to 56.
//	size       byte                   the length of the next field, 64 at most
//	quotients                         for each residual that has a code, q zero bits and a one, from the least
//	                                  significant bit on. q is below 256.
//	low bits                          for each group that has codes, k bits a residual, packed as above and filled up
//	                                  to a whole byte
//
// With u = q × 2^k + low bits, the residual is (u >> 1) XOR -(u AND 1).
//
// # Exceptions
//
// Each exception is a uvarint h, and perhaps a value:
//
//   - h >> 1 is the number of values to skip after the previous exception, or from the first.
//   - If h is odd, the value's IEEE 754 bits follow, as 8 little-endian bytes.
//   - If h is even, the value is that of the previous exception. Before the first, it is Prometheus's staleness marker,
//     0x7FF0000000000002.
//
// # What a reader refuses
//
// A version that it doesn't know, and a scale or tag that the chunk's version lacks; a count of 0 or too many samples;
// a multiplier, size or index out of range; a run or an exception that goes past the last value; a field that is cut
// short; and times that don't rise.
//
// The same samples can be encoded in many ways, so compare samples or their checksums, never chunks.
//
// # Examples
//
// Five samples a minute apart from 2026-01-01T00:00:00Z: 230.41, 230.44, 230.39, a staleness marker and 230.4.
//
//	01 02 05            version 1, two decimals, 5 samples
//	01                  times: unit 1
//	00                    a run
//	c0 f6 cd ed ee 66     start 1767225540000
//	c0 a9 07              step 60000
//	05                    length 5
//	01                  integers: unit 1
//	03                    a line, 3 bits a residual
//	fe e7 02              start 23039
//	00                    step 0
//	2a 10                 residuals 2, 5, 0, 0, 1
//	01                  1 byte of exceptions
//	06                    skip 3 samples; the next is a staleness marker
//
// The registers 1, 2, 1 and 3 times 0.1, at the times 1 to 4. The last value is 0.30000000000000004.
//
//	02 41 04            version 2, multiplied with one decimal, 4 samples
//	01 00 00 02 04      times: unit 1, a run from 0 with step 1 and length 4
//	01                  multiplier 1
//	01                  integers: unit 1
//	41 02 00              a Rice block, start 1, step 0
//	02                    one group, with k = 1
//	01 4d                 1 byte of quotients: 0, 1, 0, 2
//	04                    low bits 0, 0, 1, 0, so the residuals are 0, 1, -1, 2
//	00                  no exceptions
//
// 0.07, 0.14000000000000004, the same again, and 0.07, at the same times.
//
//	02 fe 04            version 2, a table, 4 samples
//	01 00 00 02 04      times
//	02 22               2 entries, with two decimals and corrections
//	01 00 00 0e 02        integers: unit 1, a run of 7 and 14
//	01 01 00 00 02        corrections: unit 1, a line of 1 bit, 0 and 1
//	00                    no exceptions
//	01 01 00 00 06      indexes: unit 1, a line of 1 bit, 0, 1, 1 and 0
package chunk
