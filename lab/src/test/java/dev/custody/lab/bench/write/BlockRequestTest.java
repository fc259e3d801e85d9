package dev.custody.lab.bench.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockRequestTest {
    @TempDir
    Path directory;

    @Test
    void readsTraceWithByteOrderMarkCarriageReturnsAndExtraColumns() throws IOException {
        assertThat(readTrace("\ufeffLBN, time, op, size\r\n\r\n7, 1, 2A, 1024\r\n9, 1, 28, 512\r\n"))
                .containsExactly(new BlockRequest(true, 7, 2), new BlockRequest(false, 9, 1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        2a,512     | expected 3 fields
        35,512,0   | op=35 must be 28 or 2a
        2a,100,0   | size=100 must be a multiple of 512
        2a,512,-1  | lbn=-1 is outside
        """)
    void namesTheLineOfAnInvalidRequest(String line, String expectedError) {
        assertThatThrownBy(() -> readTrace("op,size,lbn\n" + line))
                .hasMessageContaining("trace.csv:2: " + expectedError);
    }

    private List<BlockRequest> readTrace(String content) throws IOException {
        return BlockRequest.readTrace(Files.writeString(directory.resolve("trace.csv"), content));
    }
}
