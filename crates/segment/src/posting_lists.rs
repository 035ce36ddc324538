//! The rows of each code of a column.

/// A row index has at most 24 bits, by [`crate::MAX_ROW_COUNT`].
type PackedRow = [u8; 3];

/// For each code, the ascending indices of the rows that have it.
#[derive(Debug)]
pub struct PostingLists {
    /// The start of each code's list in `rows`, and then their end.
    starts: Vec<u32>,
    rows: Vec<PackedRow>,
}

impl PostingLists {
    /// Inverts the `codes` of all rows of a segment. It omits the codes from `code_count` on, such as that of NULL.
    pub fn from_codes(codes: &[u32], code_count: usize) -> Self {
        let listed_rows =
            || codes.iter().zip(0u32..).filter(|(code, _)| (**code as usize) < code_count);
        // The element after each code's is first its count, then its start, and finally its end.
        let mut starts = vec![0; code_count + 1];
        listed_rows().for_each(|(&code, _)| starts[code as usize + 1] += 1);
        let mut row_count = 0;
        for start in &mut starts {
            row_count += std::mem::replace(start, row_count);
        }
        let mut rows = vec![PackedRow::default(); row_count as usize];
        for (&code, row) in listed_rows() {
            let (next, [bytes @ .., _]) = (&mut starts[code as usize + 1], row.to_le_bytes());
            rows[*next as usize] = bytes;
            *next += 1;
        }
        Self { starts, rows }
    }

    /// Returns the size of the lists of `row_count` rows with `code_count` codes.
    pub fn estimate_byte_count(row_count: usize, code_count: usize) -> usize {
        row_count * size_of::<PackedRow>() + (code_count + 1) * size_of::<u32>()
    }

    /// Returns the size on the heap.
    pub fn get_byte_count(&self) -> usize {
        Self::estimate_byte_count(self.rows.len(), self.starts.len() - 1)
    }

    /// Iterates over the rows with `code` that are in `range`.
    pub fn list_rows(
        &self,
        code: u32,
        range: std::ops::Range<u32>,
    ) -> impl ExactSizeIterator<Item = u32> {
        let unpack_row =
            |&[low, middle, high]: &PackedRow| u32::from_le_bytes([low, middle, high, 0]);
        let rows = &self.rows
            [self.starts[code as usize] as usize..self.starts[code as usize + 1] as usize];
        let [start, end] = [range.start, range.end]
            .map(|bound| rows.partition_point(|row| unpack_row(row) < bound));
        rows[start..end].iter().map(unpack_row)
    }
}
