package keelhaul

import (
	"context"
	"reflect"
)

// ended is ctx.Err(), for the moment before a commit. A context closes its Done first, and cancels
// its children afterwards. In between, a producer can stop and end its body early, while the child
// that the upload has says that all is well. The CDK's driver is given only such a child, and the
// standard library has no call that gives its parent.
func ended(ctx context.Context) error {
	for ctx.Err() == nil {
		child := reflect.Indirect(reflect.ValueOf(ctx))
		if child.Kind() != reflect.Struct || child.Type().PkgPath() != "context" {
			break
		}
		// Only a context that ends with its parent has this field.
		parent := child.FieldByName("Context")
		if !parent.IsValid() {
			break
		}
		ctx = parent.Interface().(context.Context)
	}
	return ctx.Err()
}
