// Package parquet writes and reads exports as folders of Parquet files.
//
// Workers encode row groups on their own, as blocks that don't depend on where
// they will lie. A Folder strings the blocks together into part files.
//
// A column's field id is its place, from 1. Pages have a CRC, and use Snappy,
// or zstd for value and stale. Their encodings are dictionary, plain, run-length
// and delta, and byte-stream-split unless the export asks for plain values.
// A row group has minimums and maximums, except for values among which is a NaN,
// and for long texts. An empty result is one part without rows.
//
// Files are read back through a library's decoders, so verifying an export checks its times and values with code that
// did not write them.
//
//	e := parquet.NewEncoder(labelColumns)
//	e.Add(key, scaled, values)
//	block := e.Flush()
package parquet
