import os

from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import ForeignKey, func, inspect, select
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship

url, token = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]
# docs
from sqlalchemy import create_engine

# For an https address, add ?secure=true.
engine = create_engine(url.replace("http://", "sqlite+libsql://"), connect_args={"auth_token": token})
# end


class Base(DeclarativeBase):
    pass


class Author(Base):
    __tablename__ = "authors"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(unique=True)
    notes: Mapped[list["Note"]] = relationship(order_by="Note.id")


class Note(Base):
    __tablename__ = "notes"
    id: Mapped[int] = mapped_column(primary_key=True)
    author: Mapped[int] = mapped_column(ForeignKey("authors.id"), index=True)
    body: Mapped[str]


Base.metadata.create_all(engine)
for round in (1, 2, 3):
    name = f"author {round}"
    with Session(engine) as session:
        session.add(Author(name=name, notes=[Note(body="one"), Note(body="two ✓")]))
        session.commit()
        session.add(Author(name="lost", notes=[Note(body="lost")]))
        session.flush()
        session.rollback()
        assert session.scalar(select(func.count(Note.id))) == 2 * round
    input("pause\n")
    with Session(engine) as session:
        author = session.scalars(select(Author).filter_by(name=name)).one()
        assert [note.body for note in author.notes] == ["one", "two ✓"]

assert inspect(engine).get_foreign_keys("notes")[0]["referred_table"] == "authors"

# Alembic rebuilds the table that notes refer to, with foreign keys on.
with engine.begin() as connection:
    with Operations(MigrationContext.configure(connection)).batch_alter_table("authors") as authors:
        authors.alter_column("name", nullable=True)
assert inspect(engine).get_columns("authors")[1]["nullable"]
with Session(engine) as session:
    assert session.scalar(select(func.count()).select_from(Note).join(Author)) == 6
