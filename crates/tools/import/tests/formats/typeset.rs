//! Makes small PDF files.

/// A page of 612 by 792 points, whose origin is its lower left corner.
#[derive(Clone, Default)]
pub struct Page {
    pub content: String,
    /// The dictionaries of its annotations.
    pub annotations: String,
}

impl From<String> for Page {
    fn from(content: String) -> Self {
        Self { content, ..Self::default() }
    }
}

/// In Times.
pub fn line(x: u32, y: u32, size: u32, text: &str) -> String {
    format!("BT /F {size} Tf {x} {y} Td ({text}) Tj ET\n")
}

/// `/X0 Do` draws `/X1` ten times, and so on, which is far too often.
pub fn pdf(pages: impl IntoIterator<Item = Page>) -> Vec<u8> {
    pdf_with(pages, "", &[])
}

/// With more keys for its catalog, and more streams, which are numbered from 16.
pub fn pdf_with(pages: impl IntoIterator<Item = Page>, catalog: &str, streams: &[(&str, String)]) -> Vec<u8> {
    const FORMS: usize = 12;
    let stream = |keys: &str, content: &str| {
        format!("<< {keys} /Length {} >>\nstream\n{content}\nendstream", content.len())
    };
    let forms = String::from_iter((0..FORMS).map(|form| format!("/X{form} {} 0 R ", 4 + form)));
    let font = "<< /Type /Font /Subtype /Type1 /BaseFont /Times-Roman /Encoding /WinAnsiEncoding >>";
    let states = "/Half << /ca 0.4 >> /Marker << /BM /Multiply >>";
    let black = "<< /FunctionType 2 /Domain [0 1] /C0 [0] /C1 [0.1] /N 1 >>";
    let shading = format!(
        "/Shading << /Black << /ShadingType 2 /ColorSpace /DeviceGray /Coords [0 0 612 0] /Function {black} >> >>"
    );
    let font = format!("{font} /Signs << /Type /Font /Subtype /Type1 /BaseFont /ZapfDingbats >>");
    let unnamed = "/Encoding << /Differences [52 /uniE034 56 /uniE038] >>";
    let font = format!("{font} /Unnamed << /Type /Font /Subtype /Type1 /BaseFont /Times-Roman {unnamed} >>");
    let resources =
        format!("<< /Font << /F {font} >> /XObject << {forms} >> /ExtGState << {states} >> {shading} >>");
    let mut objects = vec![format!("<< /Type /Catalog /Pages 2 0 R {catalog} >>"), String::new(), resources];
    objects.extend((1..=FORMS).map(|next| {
        let keys = "/Type /XObject /Subtype /Form /BBox [0 0 612 792] /Resources 3 0 R";
        stream(keys, &format!("/X{next} Do ").repeat(if next < FORMS { 10 } else { 0 }))
    }));
    objects.extend(streams.iter().map(|(keys, content)| stream(keys, content)));
    let mut kids = Vec::new();
    for Page { content, annotations } in pages {
        objects.push(stream("", &content));
        let keys = format!("/MediaBox [0 0 612 792] /Resources 3 0 R /Contents {} 0 R", objects.len());
        objects.push(format!("<< /Type /Page /Parent 2 0 R {keys} /Annots [{annotations}] >>"));
        kids.push(format!("{} 0 R", objects.len()));
    }
    objects[1] = format!("<< /Type /Pages /Kids [{}] /Count {} >>", kids.join(" "), kids.len());
    let (mut file, mut table) = ("%PDF-1.7\n".to_owned(), String::new());
    for (number, object) in (1..).zip(&objects) {
        table += &format!("{:010} 00000 n \n", file.len());
        file += &format!("{number} 0 obj\n{object}\nendobj\n");
    }
    let (start, size) = (file.len(), objects.len() + 1);
    format!("{file}xref\n0 {size}\n0000000000 65535 f \n{table}trailer\n<< /Size {size} /Root 1 0 R >>\nstartxref\n{start}\n%%EOF\n").into()
}
