package fetch

import (
	"encoding/json"
	"fmt"
)

// These functions read JSON a piece at a time, so that an answer may be larger than memory.

// readObject reads a JSON object, with a function for each field that matters.
func readObject(decoder *json.Decoder, fields map[string]func() error) error {
	err := expect(decoder, '{')
	for err == nil && decoder.More() {
		var token json.Token
		if token, err = decoder.Token(); err != nil {
			break
		}
		if name, _ := token.(string); fields[name] != nil {
			err = fields[name]()
		} else {
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	if err != nil {
		return err
	}
	return expect(decoder, '}')
}

// readArray calls readItem for each item of a JSON array.
func readArray(decoder *json.Decoder, readItem func() error) error {
	err := expect(decoder, '[')
	for err == nil && decoder.More() {
		err = readItem()
	}
	if err != nil {
		return err
	}
	return expect(decoder, ']')
}

func expect(decoder *json.Decoder, want json.Delim) error {
	token, err := decoder.Token()
	if err == nil && token != want {
		return fmt.Errorf("the response has %.32v in place of %v", token, want)
	}
	return err
}
