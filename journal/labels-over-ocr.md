# Labels over the words of a scan

## The problem

A scan goes through OCR, and then a label such as `[REDACTED]` is burned into its picture. If the label fills the word's place, the picture has ink all along the word, and import stores it.

## What was tried

Import recognises no letters. So [a script](labels-over-ocr.patch) tried the two signs that need no letter shapes, on 12 made-up pages in three fonts and four weights of ink, read by Tesseract.
They had 1,659 words of five or more letters, and 159 of those then got one of five labels. It was given each word's true baseline and font, which import would have to guess.

| Sign | Labels found if 1% of sound words are refused | If 0.1% are | If none of these 1,500 is |
| --- | --- | --- | --- |
| Tall and hanging letters are where the OCR has them | 77% | 50% | 42% |
| The word has as many strokes as its letters do | 18% | 6% | 4% |
| Both | 71% | 53% | 45% |

## Why it was not built

One refused word fails its file, and a scan of 20 pages has about 5,000 such words. A threshold that lets ordinary scans load would miss most labels.
Only reading the picture again can tell, which takes an OCR engine and its model in the program. The bug stays open.
