package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A message with numbered fields. The reader skips those that it does not know, which a later release has added. */
final class RecordType implements MessageType {
    private final String name;
    private final RecordField[] fields;
    private final Function<@Nullable Object[], Object> constructor;

    /** Holds -1 for a number without a field. */
    private final int[] fieldIndexesByNumber;

    /** {@code constructor} takes the values in the order of {@code fields}. */
    RecordType(String name, List<RecordField> fields, Function<@Nullable Object[], Object> constructor) {
        this.name = name;
        this.fields = fields.toArray(RecordField[]::new);
        this.constructor = constructor;
        fieldIndexesByNumber =
                new int[1 + fields.stream().mapToInt(RecordField::number).max().orElse(0)];
        Arrays.fill(fieldIndexesByNumber, -1);
        for (int index = 0; index < fields.size(); index++) {
            int number = fields.get(index).number();
            if (fieldIndexesByNumber[number] >= 0) {
                throw new IllegalArgumentException("two fields of %s share number=%d".formatted(name, number));
            }
            fieldIndexesByNumber[number] = index;
        }
    }

    @Override
    public void writeFields(FieldWriter output, Object value) throws IOException {
        for (RecordField field : fields) {
            field.writeField(output, value);
        }
    }

    @Override
    public Object readFields(CodedInputStream input, int depth) throws IOException {
        @Nullable Object[] values = new Object[fields.length];
        while (input.getBytesUntilLimit() > 0) {
            int tag = input.readTag();
            int number = WireFormat.getTagFieldNumber(tag);
            int wireType = WireFormat.getTagWireType(tag);
            int index = number < fieldIndexesByNumber.length ? fieldIndexesByNumber[number] : -1;
            if (index >= 0 && wireType == fields[index].type().getWireType()) {
                values[index] = fields[index].readOccurrence(input, depth, values[index]);
            } else if (index >= 0 || !input.skipField(tag)) {
                throw new IOException("field number=%d of %s has wire type=%d".formatted(number, name, wireType));
            }
        }
        for (int index = 0; index < fields.length; index++) {
            if (values[index] == null) {
                values[index] = fields[index].createAbsentValue();
            }
        }
        return constructor.apply(values);
    }
}
