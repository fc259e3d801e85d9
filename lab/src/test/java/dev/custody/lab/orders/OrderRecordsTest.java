package dev.custody.lab.orders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderRecordsTest {
    private static final int CAPACITY = 3000;

    private final byte[] disk = new byte[CAPACITY * OrderRecords.RECORD_BYTES];

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2048, 2049, CAPACITY - 1, CAPACITY})
    void countsAndReadsRecords(int orderCount) throws IOException {
        List<String> orders = IntStream.range(0, orderCount)
                .mapToObj(index -> "größe " + index)
                .toList();
        for (int index = 0; index < orderCount; index++) {
            writeRecord(
                    index, OrderRecords.encodeRecord(index, orders.get(index).getBytes(UTF_8)));
        }

        assertThat(OrderRecords.countRecords(this::readBytes, disk.length)).isEqualTo(orderCount);
        assertThat(OrderRecords.readOrders(this::readBytes, disk.length)).isEqualTo(orders);
    }

    @Test
    void rejectsFlippedBit() {
        writeRecord(0, OrderRecords.encodeRecord(0, "order".getBytes(UTF_8)));
        disk[17] ^= 1;

        assertThatThrownBy(() -> OrderRecords.readOrders(this::readBytes, disk.length))
                .hasMessageContaining("index=0 is damaged");
    }

    @Test
    void rejectsRecordAtWrongIndex() {
        writeRecord(0, OrderRecords.encodeRecord(1, "order".getBytes(UTF_8)));

        assertThatThrownBy(() -> OrderRecords.readOrders(this::readBytes, disk.length))
                .hasMessageContaining("index=0 is damaged");
    }

    @Test
    void limitsTextLength() {
        assertThat(OrderRecords.encodeRecord(0, new byte[OrderRecords.MAX_TEXT_BYTES]))
                .hasSize(OrderRecords.RECORD_BYTES);
        assertThatThrownBy(() -> OrderRecords.encodeRecord(0, new byte[OrderRecords.MAX_TEXT_BYTES + 1]))
                .hasMessageContaining("at most 492 bytes");
    }

    private void writeRecord(int recordIndex, byte[] record) {
        System.arraycopy(record, 0, disk, recordIndex * OrderRecords.RECORD_BYTES, record.length);
    }

    private byte[] readBytes(long offset, int length) {
        return Arrays.copyOfRange(disk, (int) offset, (int) offset + length);
    }
}
