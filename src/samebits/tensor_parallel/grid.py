"""How ranks that share memory divide a product into blocks."""

# With fewer rows for each rank, as in decoding, waiting costs more than doing them all.
LEAST_ROWS = 2
# What it costs to divide a product's columns too, in lines packed: the next call has to wait.
_COLUMN_CUT_LINES = 256
TILE_COLUMNS = 32

Grid = tuple[int, int]  # how many parts along the rows, and along the columns


def grid(parts: int, rows: int, columns: int) -> Grid:
    """The blocks of a product that have the fewest rows and columns to pack."""
    over = min(
        (n for n in range(1, min(parts, max(1, columns // TILE_COLUMNS)) + 1) if parts % n == 0),
        key=lambda n: rows * n / parts + columns / n + (_COLUMN_CUT_LINES if n > 1 else 0),
    )
    return parts // over, over
