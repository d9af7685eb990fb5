//! Writes lines as a Parquet file. Each group of rows has one compressed page of plain values for each column.

use std::io::Write;

use anyhow::Result;
use polars_parquet_format::thrift::protocol::TCompactOutputProtocol;
use polars_parquet_format::{
    ColumnChunk, ColumnMetaData, CompressionCodec, ConvertedType, DataPageHeader, Encoding,
    FieldRepetitionType, FileMetaData, PageHeader, PageType, RowGroup, SchemaElement, Type,
};

const MAGIC: &[u8] = b"PAR1";
/// A group is held in memory, and a reader gives each to one thread.
const GROUP_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy)]
pub enum Kind {
    Integer,
    /// Milliseconds since 1970, in UTC.
    Time,
    Text,
    Json,
}

pub enum Cell<'a> {
    Integer(i64),
    Text(&'a str),
}

struct Column {
    element: SchemaElement,
    /// A bit for each row of the group, set unless it is null.
    present: Vec<u8>,
    values: Vec<u8>,
}

pub struct Parquet<W> {
    file: W,
    written_bytes: usize,
    columns: Vec<Column>,
    /// In the group that isn't written yet.
    rows: usize,
    groups: Vec<RowGroup>,
}

fn element(name: &str) -> SchemaElement {
    SchemaElement::new(None, None, None, name.into(), None, None, None, None, None, None)
}

impl Column {
    fn new(&(name, kind): &(&str, Kind)) -> Self {
        let (stored, converted_type) = match kind {
            Kind::Integer => (Type::INT64, None),
            Kind::Time => (Type::INT64, Some(ConvertedType::TIMESTAMP_MILLIS)),
            Kind::Text => (Type::BYTE_ARRAY, Some(ConvertedType::UTF8)),
            Kind::Json => (Type::BYTE_ARRAY, Some(ConvertedType::JSON)),
        };
        let repetition_type = Some(FieldRepetitionType::OPTIONAL);
        let element = SchemaElement { type_: Some(stored), converted_type, repetition_type, ..element(name) };
        Self { element, present: Vec::new(), values: Vec::new() }
    }

    /// Empties it into a page, with its header, that will lie at `offset`.
    fn take_page(&mut self, rows: usize, offset: i64) -> Result<(Vec<u8>, ColumnMetaData)> {
        // The bits are one packed run, whose header is a varint.
        let (mut levels, mut run) = (Vec::new(), self.present.len() << 1 | 1);
        while run > 0 {
            levels.push(run as u8 & 0x7f | u8::from(run > 0x7f) << 7);
            run >>= 7;
        }
        levels.append(&mut self.present);
        let plain = [&(levels.len() as u32).to_le_bytes(), &levels[..], &self.values].concat();
        self.values.clear();
        let (packed, mut page) = (zstd::bulk::compress(&plain, 1)?, Vec::new());
        let data = DataPageHeader::new(rows as i32, Encoding::PLAIN, Encoding::RLE, Encoding::RLE, None);
        let sizes: [i32; 2] = [plain.len().try_into()?, packed.len().try_into()?];
        PageHeader::new(PageType::DATA_PAGE, sizes[0], sizes[1], None, data, None, None, None)
            .write_to_out_protocol(&mut TCompactOutputProtocol::new(&mut page))?;
        let about = ColumnMetaData {
            type_: self.element.type_.expect("a column has a type"),
            encodings: vec![Encoding::PLAIN, Encoding::RLE],
            path_in_schema: vec![self.element.name.clone()],
            codec: CompressionCodec::ZSTD,
            num_values: rows as i64,
            total_uncompressed_size: (page.len() + plain.len()) as i64,
            total_compressed_size: (page.len() + packed.len()) as i64,
            data_page_offset: offset,
            key_value_metadata: None,
            index_page_offset: None,
            dictionary_page_offset: None,
            statistics: None,
            encoding_stats: None,
            bloom_filter_offset: None,
            bloom_filter_length: None,
            size_statistics: None,
        };
        page.extend(packed);
        Ok((page, about))
    }
}

impl<W: Write> Parquet<W> {
    pub fn new(mut file: W, columns: &[(&str, Kind)]) -> Result<Self> {
        file.write_all(MAGIC)?;
        let columns = columns.iter().map(Column::new).collect();
        Ok(Self { file, written_bytes: MAGIC.len(), columns, rows: 0, groups: Vec::new() })
    }

    /// It has a cell for each column, of that one's kind.
    pub fn write(&mut self, row: &[Option<Cell<'_>>]) -> Result<()> {
        for (Column { present, values, .. }, cell) in self.columns.iter_mut().zip(row) {
            present.resize(self.rows / 8 + 1, 0);
            present[self.rows / 8] |= u8::from(cell.is_some()) << (self.rows % 8);
            match cell {
                Some(Cell::Integer(integer)) => values.extend(integer.to_le_bytes()),
                Some(Cell::Text(text)) => {
                    values.extend(u32::try_from(text.len())?.to_le_bytes());
                    values.extend(text.as_bytes());
                }
                None => {}
            }
        }
        self.rows += 1;
        let held_bytes: usize = self.columns.iter().map(|it| it.values.len()).sum();
        if held_bytes > GROUP_BYTES_MAX { self.end_group() } else { Ok(()) }
    }

    /// Leaves out the rows that it still holds.
    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    fn end_group(&mut self) -> Result<()> {
        let (rows, mut chunks, mut plain_bytes) = (std::mem::take(&mut self.rows), Vec::new(), 0);
        for column in &mut self.columns {
            let (page, about) = column.take_page(rows, self.written_bytes as i64)?;
            self.file.write_all(&page)?;
            self.written_bytes += page.len();
            plain_bytes += about.total_uncompressed_size;
            chunks.push(ColumnChunk::new(None, 0, about, None, None, None, None, None, None));
        }
        self.groups.push(RowGroup::new(chunks, plain_bytes, rows as i64, None, None, None, None));
        Ok(())
    }

    pub fn finish(mut self) -> Result<W> {
        if self.rows > 0 {
            self.end_group()?;
        }
        let root = SchemaElement { num_children: Some(self.columns.len() as i32), ..element("change") };
        let schema = [root].into_iter().chain(self.columns.into_iter().map(|it| it.element)).collect();
        let (rows, maker) = (
            self.groups.iter().map(|it| it.num_rows).sum(),
            concat!("tidewell version ", env!("CARGO_PKG_VERSION")),
        );
        let mut footer = Vec::new();
        FileMetaData::new(1, schema, rows, self.groups, None, maker.to_owned(), None, None, None)
            .write_to_out_protocol(&mut TCompactOutputProtocol::new(&mut footer))?;
        self.file.write_all(&[&footer, &(footer.len() as u32).to_le_bytes()[..], MAGIC].concat())?;
        Ok(self.file)
    }
}
